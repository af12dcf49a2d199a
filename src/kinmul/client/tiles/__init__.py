"""Fetching a finished job's tiles, and finding those that an index touches."""
