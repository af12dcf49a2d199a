"""Decides which of a cohort's samples an ID means. Everything that a user gives per sample is matched here.

See journal/one-identity-for-a-sample.md.
"""

import unicodedata
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Sequence
from dataclasses import replace
from itertools import chain
from pathlib import Path

from kinmul.data.formats.per_sample import BareNumbers
from kinmul.data.labels import NO_FAMILY, SourceLabels
from kinmul.data.panel import bad_file
from kinmul.errors import Refused

SampleId = tuple[str, ...]  # (IID,) or (FID, IID)

WRITE_ZERO = "write 0 as the FID of each listed sample of a cohort that has no families"


class RowNumbers(list[int]):
    """Rows of a result. They remember whose they are, so `keep` and `train` do not take them for IDs."""

    def __init__(self, rows: Iterable[int], labels: SourceLabels) -> None:
        super().__init__(rows)
        self._labels = labels

    def __reduce__(self) -> tuple[type["RowNumbers"], tuple[list[int], SourceLabels]]:
        """A large result's IDs are fetched as needed, over a connection that cannot be pickled."""
        samples, families = (each and list(each) for each in (self._labels.samples, self._labels.families))
        return RowNumbers, (list(self), SourceLabels(samples, families))

    @property
    def have_ids(self) -> bool:
        return bool(self._labels.samples)

    def ids(self) -> list[SampleId]:
        """Samples without IDs go by their rows. Refuses IDs that other rows have too."""
        if not (everybody := ids_of(self._labels)):
            return [(str(row),) for row in self]
        ids, rows = [everybody[row] for row in self], set(self)
        if shared := set(ids).intersection(each for row, each in enumerate(everybody) if row not in rows):
            raise Refused(
                "bad-input",
                f"these rows cannot choose samples by ID: {min(shared)[-1]!r} means one of them and another "
                "sample; give each sample an ID of its own, or index an array with the rows",
            )
        return ids


def ids_of(labels: SourceLabels) -> list[SampleId]:
    return list(zip(*filter(None, (labels.families, labels.samples)), strict=True))


def match_ids(
    ids: Collection[SampleId], labels: SourceLabels, option: str, path: Path | str
) -> dict[SampleId, list[int]]:
    """The rows that each ID means. An ID that means nobody is left out, and an ambiguous one is refused.

    A sample without a family answers to its IID under any FID, unless the IDs themselves use the FID 0.
    """
    if all(map(str.isascii, chain.from_iterable(ids))):
        return _match_exactly(ids, labels, option, path)
    spelt = _as_the_cohort_spells(ids, labels)
    found = _match_exactly(spelt.values(), labels, option, path)
    return {given: found[own] for given, own in spelt.items() if own in found}


def _as_the_cohort_spells(ids: Collection[SampleId], labels: SourceLabels) -> dict[SampleId, SampleId]:
    """Unicode can write é as one character or as two, and both look the same."""
    names = {name for name in chain(labels.samples or (), labels.families or ()) if not name.isascii()}
    composed = {unicodedata.normalize("NFC", name): name for name in sorted(names)}

    def spell(name: str) -> str:
        return name if name in names else composed.get(unicodedata.normalize("NFC", name), name)

    return {each: tuple(map(spell, each)) for each in ids}


def _match_exactly(
    ids: Collection[SampleId], labels: SourceLabels, option: str, path: Path | str
) -> dict[SampleId, list[int]]:
    iids = {each[-1] for each in ids}
    rows: defaultdict[str, dict[str, list[int]]] = defaultdict(dict)  # by IID and then by FID
    for row, iid in enumerate(labels.samples or ()):
        if iid in iids:
            rows[iid].setdefault(labels.fid(row), []).append(row)
    uses_zero = any(each[:-1] == (NO_FAMILY,) and NO_FAMILY in rows.get(each[-1], ()) for each in ids)
    found: dict[SampleId, list[int]] = {}
    borrowed, given = Counter[str](), set(ids)
    for each in dict.fromkeys(ids):
        families = rows.get(iid := each[-1], {})
        if len(each) == 2 and each[0] in families:
            found[each] = families[each[0]]
        elif len(each) == 2 and NO_FAMILY in families and labels.may_lack_families and not uses_zero:
            borrowed[iid] += 1
            if borrowed[iid] > 1 or len(families) > 1:
                raise bad_file(path, f"--{option} lists {iid!r} in several families; {WRITE_ZERO}")
            found[each] = families[NO_FAMILY]
        elif len(each) == 1 and families:
            # Pedigrees often number the members of every family from 1, and a bare IID would mean them all.
            if len(families) > 1 and any((fid, iid) not in given for fid in families):
                raise bad_file(
                    path,
                    f"--{option} lists {iid!r} without a family, and {len(families):,} families have a "
                    "sample of that ID; write FID and IID on each line",
                )
            found[each] = [row for own in families.values() for row in own]
    return found


def refuse_possible_rows(numbers: Sequence[int], labels: SourceLabels, option: str, path: Path | str) -> None:
    """Refuses integers that would mean other people as row numbers than they do as IDs."""
    count = len(labels.samples or ())
    if not numbers or min(numbers) < 0 or max(numbers) >= max(count, labels.most_rows):
        return
    if max(numbers) >= count or labels.of_samples(numbers).samples != list(map(str, numbers)):
        raise bad_file(
            path,
            f"{option} takes IDs and not row numbers, and integers such as {numbers[0]} could be either; "
            "give IDs as texts (`list(map(str, ids))`), or the very list of `unrelated()` of pairs with IDs",
        )


def _are_row_numbers(index: Sequence[str], cohort: SourceLabels, name: str) -> bool:
    """Whether an index is what a filter has left of 0, 1, 2 and so on. What a sort has left is refused."""
    if not isinstance(index, BareNumbers) or (cohort.samples and set(index).issuperset(cohort.samples)):
        return False
    if index == sorted(index, key=int) and not any(each.isdecimal() for each in cohort.samples or ()):
        return True
    raise Refused(
        "bad-input",
        f"the index of {name} has neither all the cohort's IDs nor row numbers in order; index it by "
        "the IDs, or if its rows are in the cohort's order, pass .to_numpy()",
    )


def rows_in_table(
    table: SourceLabels, size: int, cohort: SourceLabels, count: int, option: str, name: str, remedy: str
) -> list[int]:
    """For each of a cohort's `count` samples, its row in a table of `size` rows, which may have others too.

    Only a table without IDs goes by position.
    """
    if not table.samples or _are_row_numbers(table.samples, cohort, name):
        if size != count:
            raise Refused("bad-input", f"{name} has {size:,} rows, for {count:,} samples")
        return list(range(count))
    cohort = cohort if cohort.samples else SourceLabels(list(map(str, range(count))))
    # A table is about one cohort, so where its FID says nothing, the IID alone will do.
    own, ids = set(ids_of(cohort)), ids_of(table)
    unmatched = {each[-1] for each in own.difference(ids)}
    for place, each in enumerate(ids):
        says_nothing = each[0] in (NO_FAMILY, each[-1]) or each[-1:] * 2 in own
        if says_nothing and each not in own and each[-1] in unmatched:
            ids[place] = each[-1:]
    cohort = replace(cohort, zero_is_unknown=True)
    found, places = match_ids(ids, cohort, option, name), dict[int, int]()
    for place, each in enumerate(ids):
        for row in found.get(each, ()):
            if places.setdefault(row, place) != place or len(found[each]) > 1:
                who = " ".join(each)
                raise Refused("bad-input", f"the ID {who!r} occurs twice in {name}, or in the cohort")
    if lacking := [row for row in range(count) if row not in places]:
        iid, fid = cohort.iid(lacking[0]), cohort.fid(lacking[0])
        who = f"{iid!r} of the family {fid!r}" if iid in table.samples else repr(iid)
        raise Refused(
            "bad-input", f"{name} lacks {len(lacking):,} of the {count:,} samples, such as {who}; {remedy}"
        )
    return [places[row] for row in range(count)]
