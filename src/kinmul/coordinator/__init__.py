"""The shell that owns jobs."""
