"""Archiving tiles from the workers to the store, behind the jobs."""
