"""The decisions of a job's scheduler, one file for each kind."""
