"""A gateway: it carries results from the workers or the store to their readers, and keeps nothing."""
