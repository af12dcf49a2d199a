"""Reading genotype files, filtering and aligning their markers, and packing their calls."""
