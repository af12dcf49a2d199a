"""Changes that are made once for each key, however often and however late they are asked for."""

# A part of a WITH clause, and the condition that goes with it. Where %(key)s is NULL, that always holds.
FRESH = """fresh AS (
    INSERT INTO idempotency_keys SELECT %(key)s WHERE %(key)s IS NOT NULL
    ON CONFLICT DO NOTHING RETURNING 1)"""
IS_FRESH = "(%(key)s IS NULL OR EXISTS (SELECT FROM fresh))"


def once(change: str) -> str:
    """`change` must end in its WHERE clause."""
    return f"WITH {FRESH} {change} AND {IS_FRESH};"
