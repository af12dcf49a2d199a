"""What a worker has made: keeping it in memory and on disk, and archiving it."""
