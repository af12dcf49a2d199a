"""A worker's parts in jobs of several steps: it holds shares, and may lead. See `protocol/steps.py`."""
