"""Changes that are made once for each key, however often and however late they are asked for."""


def once(change: str) -> str:
    """`change` must end in its WHERE clause. Where %(key)s is NULL, it is made every time."""
    return f"""
        WITH fresh AS (
            INSERT INTO deeds SELECT %(key)s WHERE %(key)s IS NOT NULL ON CONFLICT DO NOTHING RETURNING 1
        ) {change} AND (%(key)s IS NULL OR EXISTS (SELECT FROM fresh));"""
