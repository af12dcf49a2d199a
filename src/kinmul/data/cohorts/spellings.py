"""Finds variants that two files spell differently, as AA>GG beside two lines A>G, or AT>GT beside A>G.

An indel in a repeat can also be written at any position of the repeat. Only the genome shows where a repeat
ends, but every line shows a few of the genome's bases. So two indels count as one variant unless those bases
prove that no repeat joins them. A left-aligned indel proves that by its own first base.
"""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from functools import cached_property

from kinmul.data.labels import Marker

Place = tuple[str, int | str]
Line = tuple[Place, Marker]
Change = tuple[str, int, str, str]  # the chromosome, the position, the reference's bases and the variant's

_ON_EITHER_STRAND = {"A": "AT", "T": "AT", "C": "CG", "G": "CG"}


def respelt(listed: Sequence[Line], unlisted: Sequence[Line], others: Iterable[Line]) -> list[bool]:
    """For each marker that a file does not list, whether it could share a change with one that it does.

    `others` are all lines of the cohort that has those markers.
    """
    genome = _Genome(listed, others)
    changes = {change for each in listed for change in _changes(*each, genome)}
    return [not changes.isdisjoint(_changes(*each, genome)) for each in unlisted]


class _Genome:
    """What two files show of the reference. It is gathered only if some indel is not left-aligned."""

    def __init__(self, listed: Iterable[Line], others: Iterable[Line]) -> None:
        self._listed, self._others = listed, others

    @cached_property
    def _bases(self) -> dict[str, dict[int, str]]:
        """The bases that each position may have, by chromosome. An array's SNP may be on the other strand."""
        bases: dict[str, dict[int, str]] = defaultdict(dict)
        for lines, may_be_flipped in (self._others, True), (self._listed, False):
            for (chromosome, _), marker in lines:
                alt, ref = marker.alleles
                for at, base in enumerate(ref, marker.position):
                    if base in _ON_EITHER_STRAND and may_be_flipped and len(ref) == len(alt):
                        bases[chromosome].setdefault(at, _ON_EITHER_STRAND[base])
                    elif base in _ON_EITHER_STRAND:
                        bases[chromosome][at] = base
        return bases

    @cached_property
    def _positions(self) -> dict[str, list[int]]:
        return {chromosome: sorted(bases) for chromosome, bases in self._bases.items()}

    def start_of_repeat(self, chromosome: str, start: int, unit: str) -> int:
        """Returns the first position from which the genome may repeat the unit up to `start`."""
        bases, positions = self._bases[chromosome], self._positions.get(chromosome, [])
        for nth in reversed(range(bisect_left(positions, start))):
            if unit[(positions[nth] - start) % len(unit)] not in bases[positions[nth]]:
                return positions[nth] + 1
        return 1


def _changes(place: Place, marker: Marker, genome: _Genome) -> Iterator[Change]:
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
        if not head and bool(ref) != bool(alt):  # an indel that is not left-aligned
            first = genome.start_of_repeat(place[0], start, ref + alt)
            turn = (first - start) % len(ref + alt)
            yield place[0], first, ref[turn:] + ref[:turn], alt[turn:] + alt[:turn]
    yield place[0], start, ref, alt


def _alike(one: str, other: str) -> int:
    """With how many equal bases both begin."""
    shorter = min(len(one), len(other))
    return next((at for at in range(shorter) if one[at] != other[at]), shorter)
