"""Running the jobs that this coordinator owns."""
