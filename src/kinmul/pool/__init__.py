"""What outlives a job in the pool: its members, who watches whom, and where input chunks are kept."""
