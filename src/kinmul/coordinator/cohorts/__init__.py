"""Confirming uploads, deriving cohorts from stored ones, and checking their labels."""
