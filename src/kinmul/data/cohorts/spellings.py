"""Finds variants that two files spell differently, as AA>GG beside two lines A>G, or AT>GT beside A>G."""

from collections.abc import Iterable, Iterator, Sequence

from kinmul.data.labels import Marker

Place = tuple[str, int | str]
Change = tuple[str, int, str, str]  # the chromosome, the position, the reference's bases and the variant's


def respelt(listed: Iterable[tuple[Place, Marker]], unlisted: Sequence[tuple[Place, Marker]]) -> list[bool]:
    """For each marker that a file does not list, whether it shares a change with one that the file does."""
    changes = {change for each in listed for change in _changes(*each)}
    return [not changes.isdisjoint(_changes(*each)) for each in unlisted]


def _changes(place: Place, marker: Marker) -> Iterator[Change]:
    (alt, ref), start = marker.alleles, marker.position
    if len(ref) > 1 or len(alt) > 1:
        tail = _alike(ref[::-1], alt[::-1])
        ref, alt = ref[: len(ref) - tail], alt[: len(alt) - tail]
        head = _alike(ref, alt)
        ref, alt, start = ref[head:], alt[head:], start + head
        for shift in {0, len(alt) - len(ref)}:  # alleles of two lengths may line up at either end
            for at in range(max(0, -shift), min(len(ref), len(alt) - shift)):
                if ref[at] != alt[at + shift]:
                    yield place[0], start + at, ref[at], alt[at + shift]
    yield place[0], start, ref, alt


def _alike(one: str, other: str) -> int:
    """With how many equal bases both begin."""
    shorter = min(len(one), len(other))
    return next((at for at in range(shorter) if one[at] != other[at]), shorter)
