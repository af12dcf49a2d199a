"""A worker: it fetches inputs, multiplies, decodes, checks, and archives tiles."""
