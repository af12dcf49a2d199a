"""Steps that multiply by a cohort's whole relationship matrix, which the pool computes once and keeps.

Each part of it has two *keepers*, on different machines. journal/pca-of-the-whole-matrix.md says why.
"""
