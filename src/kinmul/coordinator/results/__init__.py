"""Finished tables: archiving them behind the jobs, and serving their readers."""
