"""A coordinator: it serves the API, accepts jobs, and runs each job's scheduler against the workers."""
