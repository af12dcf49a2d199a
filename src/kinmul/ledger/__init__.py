"""Jobs, plans, leases and users. The only place that knows SQL."""
