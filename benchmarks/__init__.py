"""Measurements of kinmul and its rivals. Each runs as `python -m benchmarks.NAME`; see README.md."""
