"""HTTP between nodes, TLS, and the policy for retries and hedging."""
