"""Commands, progress and output."""
