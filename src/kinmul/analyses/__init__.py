"""Turning checked products into what a job returns: a table, related pairs or a relationship matrix."""
