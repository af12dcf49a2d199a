"""Cohorts, jobs, tables and workers, and the room that they take."""
