"""The workers' check of a tile against the packed genotypes.

From the packed bytes on it shares no code with the product: a mistake that both made would be approved. So
this folder has its own choice of rows, its own genotype codings, its own C library and its own numpy
fallback. It imports nothing else of kinmul, and the repetition is on purpose.
"""
