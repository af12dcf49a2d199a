"""A result's tiles in memory, for a coordinator that reads them with the client's own classes."""

from collections.abc import Iterator, Mapping, Sequence


class NotHeld(Exception):
    """The reader needs tiles or sample IDs that it was not given."""


class HeldTiles:
    """Stands in for a `Download`."""

    def __init__(self, tiles: Mapping[int, bytes] | None) -> None:
        """`tiles` has all that are not empty, by their numbers. With None, any read raises `NotHeld`."""
        self._tiles = tiles

    def tiles(self, numbers: Sequence[int]) -> Iterator[tuple[int, bytes]]:
        held = self._all()
        return ((number, held[number]) for number in numbers if number in held)

    def segments(self, _progress: object = None) -> Iterator[list[bytes]]:
        return iter([list(self._all().values())])

    def _all(self) -> Mapping[int, bytes]:
        if self._tiles is None:
            raise NotHeld
        return self._tiles
