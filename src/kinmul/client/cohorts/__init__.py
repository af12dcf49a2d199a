"""Uploading cohorts, and filtering those that the service holds."""
