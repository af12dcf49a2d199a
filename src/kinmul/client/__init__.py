"""The Python client: it connects, uploads cohorts, submits jobs and reads their results."""
