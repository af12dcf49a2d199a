"""What the parts say to each other: tasks, reply tags and the HTTP API's models."""
