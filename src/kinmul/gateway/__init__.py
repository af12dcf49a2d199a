"""A gateway: it carries uploads in and results out, and keeps nothing."""
