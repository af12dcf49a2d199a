"""Sharing out a worker's cores and memory."""
