"""Storing cohorts and tables. The only place that knows S3."""
