"""One cohort's list of markers as matching sees it, and what --extract and --exclude leave of two such lists.

A file of variant sites names only the markers at which its people have a variant. If its own names decided,
a list would keep or drop markers by those people's genotypes. So the other cohort's names decide.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import cache, cached_property

from kinmul.data.cohorts.absent_steps import MEAN_ZEROS, declared_word
from kinmul.data.cohorts.alignment import comparable_markers
from kinmul.data.cohorts.name_lists import listed_in, marker_names, refuse_table
from kinmul.data.cohorts.reading import Reading
from kinmul.data.cohorts.source import Source
from kinmul.data.labels import Marker, Step, naming, recorded_autosomes, whole_chromosome
from kinmul.errors import Refused

MOST_LOST = 0.01  # of a person's variants, while her 0/0 sites stay. That moves a kinship by about 0.002

Place = tuple[str, int | str]  # the key of the chromosome, and the position or else the name


@dataclass
class Lines:
    source: Source
    markers: list[Marker]  # all of the source's, without the labels that the other cohort lacks
    region: Callable[[str], str]  # the usual name of a chromosome, with PAR1, PAR2 and XY apart from X
    is_fixed: bool  # it can gain no markers, and has not been through this command's lists
    used: Sequence[int]  # the columns that the lists leave
    steps: list[Step] = field(default_factory=list)  # of those lists

    @cached_property
    def word(self) -> str | None:
        """Loadings are only a list of markers, so nobody is asked about them."""
        return "missing" if self.source.stands_in else declared_word(self.source.steps)

    @property
    def is_sparse(self) -> bool:
        """Whether it is 0/0 at the sites that it does not list."""
        return self.word in MEAN_ZEROS

    @cached_property
    def places(self) -> list[Place]:
        key = cache(self.key)
        return [(key(marker.chromosome), marker.position or marker.name) for marker in self.markers]

    @cached_property
    def regions(self) -> set[str]:
        """The chromosomes that it has, even if a list or a flaw has left no marker of them."""
        written = {marker.chromosome for marker in self.markers} | self.source.left_out.positions.keys()
        return set(map(self.region, written - self.source.left_out.chromosomes))

    def key(self, chromosome: str) -> str:
        return whole_chromosome(self.region(chromosome))

    def keep(self, option: str, reading: Reading, is_kept: Callable[[int], bool]) -> None:
        """Applies the list of --extract or --exclude, and records that."""
        listed, before = listed_in(getattr(reading, option)), len(self.used)
        self.used = list(filter(is_kept, self.used))
        reason = "dropped_not_extracted" if option == "extract" else "dropped_excluded"
        counts = {reason: before - len(self.used)} if len(self.used) < before else {}
        if counts or self.source.filters_wait:
            self.steps.append(
                Step(option, listed.file if listed else None, self.source.samples, len(self.used), counts)
            )


def lines_of(a: Source, b: Source, reading: Reading, *, a_is_fixed: bool) -> tuple[Lines, Lines]:
    """Returns both cohorts' markers, with the lists applied to those that have not been through them."""
    ours, theirs = comparable_markers(a, b)
    region = naming((ours, theirs), recorded_autosomes(a.steps + b.steps))
    sides = (
        Lines(a, ours, region, a_is_fixed, range(a.markers)),
        Lines(b, theirs, region, False, range(b.markers)),
    )
    # A side whose names decide for both comes first.
    first, second = sides[::-1] if sides[0].is_sparse and not a_is_fixed else sides
    for side, other in (first, second), (second, first):
        if (side.is_fixed or side.source.filters_wait) and (
            names := marker_names(reading.extract)
        ) is not None:
            _extract(side, other, names, reading)
    if (names := marker_names(reading.exclude)) is not None:
        _exclude(first, second, names, reading)
    return sides


def refuse_other_names(side: Lines, other: Lines, lost: int, kept: int) -> None:
    """`lost` counts the variants of a sparse side that a list has dropped there, and not in the other."""
    if lost > MOST_LOST * kept:
        raise Refused(
            "bad-input",
            f"--extract or --exclude drops {lost:,} variants of {side.source.name} that it keeps in "
            f"{other.source.name}, so --absent ref would leave too many 0/0; give both the same IDs "
            "(`bcftools annotate -c ID`)",
        )


def _extract(side: Lines, other: Lines, names: set[str], reading: Reading) -> None:
    follows = not other.is_sparse if side.is_fixed else other.is_fixed or not other.is_sparse
    wanted = {other.places[at] for at in other.used} if follows else set()
    side.keep("extract", reading, lambda at: side.places[at] in wanted or side.markers[at].name in names)
    if side.is_fixed and other.is_sparse and (listed := listed_in(reading.extract)):
        possible = min(len(listed.lines) if listed.lines[1:] else len(names), len(side.markers))
        remedy = f"check that the list names markers as that does ({side.markers[0].name})"
        reading.refuse_loss(len(side.used), possible, f"{side.source.name}: --extract finds", remedy)


def _exclude(first: Lines, second: Lines, names: set[str], reading: Reading) -> None:
    before = {first.places[at] for at in first.used}
    first.keep("exclude", reading, lambda at: first.markers[at].name not in names)
    emptied = before - {first.places[at] for at in first.used} if first.is_fixed else set()
    second.keep(
        "exclude",
        reading,
        lambda at: second.markers[at].name not in names and second.places[at] not in emptied,
    )
    own_names = [
        marker.name for side in (first, second) if side.source.filters_wait for marker in side.markers
    ]
    if names.isdisjoint(own_names) and (listed := listed_in(reading.exclude)):
        refuse_table(listed, own_names, "exclude")
