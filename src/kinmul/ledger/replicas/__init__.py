"""Asking the ledger's servers how durable and how current they are."""
