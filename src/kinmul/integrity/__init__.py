"""Whether the ledger and the store belong together, and whether either is on an old disk."""
