"""Dividing a table among coding groups, so that each reads few rows of either cohort."""

from collections.abc import Sequence

Corner = tuple[int, int, int]  # a stripe's first row and first column in the table, and its number


def divide(stripes: Sequence[Corner], parts: int) -> list[list[int]]:
    """Equal, compact regions, by cutting across the longer side again and again.

    The same table and number of parts give the same regions, so the workers' caches stay warm.
    """
    if parts == 1 or not stripes:
        return [_outwards(stripes), *([] for _ in range(parts - 1))]
    height, width = (
        max(each[axis] for each in stripes) - min(each[axis] for each in stripes) for axis in (0, 1)
    )
    ordered = sorted(stripes) if height > width else sorted(stripes, key=lambda each: (each[1], each[0]))
    # Cutting a square in thirds first makes squarer ninths than cutting it in halves would.
    first = parts // (3 if parts % 2 and not parts % 3 else 2)
    cut = -(-len(ordered) * first // parts)
    return divide(ordered[:cut], first) + divide(ordered[cut:], parts - first)


def _outwards(stripes: Sequence[Corner]) -> list[int]:
    """In a growing square from one corner, so that the first rows to arrive already give much work."""
    top, left = (min((each[axis] for each in stripes), default=0) for axis in (0, 1))
    return [each[2] for each in sorted(stripes, key=lambda each: (max(each[0] - top, each[1] - left), each))]
