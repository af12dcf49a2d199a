"""Fetching and caching the chunks of cohorts."""
