"""Steps that multiply by a cohort's whole relationship matrix, which the pool computes once and keeps.

Each part of it has three *keepers* on different machines, of whom any two suffice. A pool that lacks the
memory or the machines gives it two. journal/pca-of-the-whole-matrix.md says why.
"""
