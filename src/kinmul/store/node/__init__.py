"""What runs beside SeaweedFS on a store node, to take writes and to erase what it has lost track of."""
