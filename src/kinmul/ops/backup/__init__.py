"""Copying a cluster's ledger and stored objects to a folder, and from there into a fresh cluster."""
