"""The shell that fetches, multiplies, decodes and checks."""
