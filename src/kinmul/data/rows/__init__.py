"""Gives the rows of samples from files that are stored marker by marker."""
