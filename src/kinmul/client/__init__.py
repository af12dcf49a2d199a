"""What a researcher's program uses: connect, upload, jobs and tables."""
