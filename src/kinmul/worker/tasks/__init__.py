"""A job's tasks on a worker: multiplying, decoding, checking and auditing."""
