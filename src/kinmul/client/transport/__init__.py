"""HTTP to the coordinators and the store, with retries and failover."""
