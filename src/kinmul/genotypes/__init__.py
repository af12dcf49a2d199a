"""Formats, packing, marker alignment and statistics."""
