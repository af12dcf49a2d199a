"""Users, what they may read, and the log of what they did."""
