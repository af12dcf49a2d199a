"""Exact products of genotypes with a thin matrix of integers, and dense algebra that any CPU rounds alike.

journal/jobs-of-several-steps.md has the design and the bounds.
"""
