"""Exact products of packed genotypes, and the polynomial codes over them."""
