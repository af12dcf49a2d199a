"""Reads the lists of --keep, --remove, --extract and --exclude, and finds the samples that they name."""

import os
import re
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import replace
from numbers import Integral
from pathlib import Path

import numpy as np

from kinmul.data.cohorts.reading import LISTS, NameList, Names, Reading
from kinmul.data.cohorts.source import Source
from kinmul.data.labels import SourceLabels, Step, label_text
from kinmul.data.panel import bad_file, check_name
from kinmul.data.text import read_text, split
from kinmul.errors import Refused

_NO_FAMILY = "0"  # as PLINK writes it
_TABLE_MARKS = re.compile('[",;]')  # of what a spreadsheet or R has saved
_WRITE_ZERO = "write 0 as the FID of each listed sample of a cohort that has no families"
_WRITE_TAB = "write FID (0 for none), a tab and IID"
_LIST_OF_IDS = "keep, remove, extract and exclude take a file or a flat list of IDs"


def read_lists(reading: Reading) -> Reading:
    """Call it before several sources share the options: a pipe or an iterator gives its lines only once."""
    return replace(reading, **{option: listed_in(getattr(reading, option)) for option in LISTS})  # type: ignore[arg-type]


def find_samples(
    listed: NameList, labels: SourceLabels, option: str, path: Path | str
) -> tuple[list[int], int]:
    """The rows that a list names, and how many of its IDs name none. A line is IID, or FID and IID."""
    samples, families = labels.samples or [], labels.families
    wanted = {tuple(line[:2]) for line in _sample_lines(listed, samples, families)}
    wanted = wanted if families else _without_families(wanted, set(samples), option, path)
    iids = {ids[-1] for ids in wanted}
    alike = {
        row: (families[row] if families else _NO_FAMILY, iid)
        for row, iid in enumerate(samples)
        if iid in iids
    }
    found = {row: ids for row, ids in alike.items() if ids in wanted or ids[1:] in wanted}
    if not found:
        refuse_table(listed, samples, option)
    _refuse_shared_iids(list(found.values()), wanted, option, path)
    return list(found), len(wanted.difference(found.values(), (ids[1:] for ids in found.values())))


def refuse_table(listed: NameList, names: Iterable[str], option: str) -> None:
    """For a list that has matched none of the names. Refuses it if its quotes or separators are to blame.

    Such a list removes nobody, although it was meant to.
    """
    marked = [text for text in listed.texts if _TABLE_MARKS.search(text)]
    if 2 * len(marked) <= len(listed.texts):
        return
    lines = {field: text for text in marked for field in split(_TABLE_MARKS.sub(" ", text))}
    if name := next(filter(lines.__contains__, names), None):
        raise bad_file(
            listed.file or "",
            f"--{option} does not find {name} in the line {lines[name][:60]!r}; save the list with tabs or "
            "spaces between its fields, and without quotes (in R, with `quote = FALSE, row.names = FALSE`)",
        )


def mostly_not_found(sources: Sequence[Source], reading: Reading) -> Iterator[str]:
    """Notes on lists that hardly fit. One may cover other cohorts too, so as in plink2 none is refused."""

    def last(option: str) -> list[Step]:
        return [[step for step in source.steps if step.step == option][-1] for source in sources]

    def compare(option: str, found: int, listed: int) -> Iterator[str]:
        if 2 * found < listed:
            counts = f"lists {listed:,} samples, and only {found:,} were found"
            yield f"--{option} {counts}. Check its FIDs and IIDs."

    if reading.keep is not None:
        by_family = all(source.labels.families for source in sources)
        kept = {  # a sample may be in both cohorts
            ids
            for labels in (source.labels for source in sources)
            for ids in zip(labels.samples or (), *[labels.families or ()] * by_family, strict=True)
        }
        dropped = sum(step.samples - side.samples for step, side in zip(last("keep"), sources, strict=True))
        found = max(len(kept) + dropped, *(step.samples for step in last("keep")))
        listed = max(step.samples + step.counts.get("samples_not_found", 0) for step in last("keep"))
        yield from compare("keep", found, listed)
    if reading.remove is not None:
        removed = [step.counts.get("samples_removed", 0) for step in last("remove")]
        listed = removed[0] + last("remove")[0].counts.get("samples_to_remove_not_found", 0)
        yield from compare("remove", sum(removed), listed)
    if reading.exclude is not None and not any(step.counts for step in last("exclude")):
        yield "--exclude left no marker out. Check that its list names markers as the cohort does."


def _without_families(
    wanted: set[tuple[str, ...]], samples: set[str], option: str, path: Path | str
) -> set[tuple[str, ...]]:
    """A list that gives any of these samples the FID 0 is read as plink2 reads it. Others go by the IID."""
    named = [ids[1] for ids in wanted if len(ids) == 2 and ids[1] in samples]
    if any((_NO_FAMILY, iid) in wanted for iid in named):
        return {ids[1:] if ids[:-1] == (_NO_FAMILY,) else ids for ids in wanted}
    if shared := [iid for iid, count in Counter(named).items() if count > 1]:
        raise bad_file(path, f"--{option} lists {min(shared)!r} in several families; {_WRITE_ZERO}")
    return {ids[-1:] for ids in wanted}


def refuse_borrowed_lines(keep: Names | NameList | None, a: SourceLabels, b: SourceLabels, name: str) -> None:
    """One list serves two cohorts, and a line for a sample that A has kept must keep no stranger in B.

    If B has no other lines, though, the list can only mean the same people in both.
    """
    if not ((listed := listed_in(keep)) and a.samples and b.samples):
        return
    lines = _sample_lines(listed, a.samples, a.families)
    in_a, in_b = set(a.samples), set(b.samples)
    for one, other in zip(lines, _sample_lines(listed, b.samples, b.families), strict=True):
        whole, cut = one[:2][-1], other[:2][-1]
        if " " in whole and whole != cut and whole in in_a and cut in in_b:
            raise bad_file(
                name, f"a line of --keep could mean {cut!r} or the other cohort's {whole!r}; {_WRITE_TAB}"
            )
    if a.families and not b.families:
        theirs = {
            ids for ids in zip(a.families, a.samples, strict=True) if ids[0] not in (_NO_FAMILY, ids[1])
        }
        used = {ids for line in lines if (ids := tuple(line[:2]))[-1] in in_b}
        own = {ids[-1] for ids in used - theirs}
        if own and (doubtful := in_b - own) and not any(ids[:-1] == (_NO_FAMILY,) for ids in used):
            raise bad_file(name, f"--keep may mean the other cohort's {min(doubtful)!r}; {_WRITE_ZERO}")


def _refuse_shared_iids(
    chosen: list[tuple[str, str]], wanted: set[tuple[str, ...]], option: str, path: Path | str
) -> None:
    """Pedigrees often number the members of every family from 1, and a bare IID would keep them all."""
    unique = dict.fromkeys(chosen)
    families = Counter(iid for _, iid in unique)
    if shared := [iid for fid, iid in unique if families[iid] > 1 and (fid, iid) not in wanted]:
        raise bad_file(
            path,
            f"--{option} lists {shared[0]!r} without a family, and {families[shared[0]]:,} families have a "
            "sample of that ID; write FID and IID on each line",
        )


def listed_in(names: Names | NameList | None) -> NameList | None:
    """Reads a list that an option gives, unless that has been done."""
    if names is None or isinstance(names, NameList):
        return names
    if isinstance(names, str | os.PathLike):
        check_name(Path(names))
        read = list(_lines(Path(names)))
        return NameList([fields for fields, _ in read], Path(names).name, [text for _, text in read])
    if isinstance(names, bytes) or not isinstance(names, Iterable) or getattr(names, "ndim", 1) != 1:
        raise Refused("bad-input", f"{_LIST_OF_IDS}, and not this {type(names).__name__}")
    if hasattr(names, "dims"):  # the entries of a DataArray are DataArrays
        names = np.asarray(names).tolist()
    return NameList([[_id(name)] for name in names], None, [])


def _id(name: object) -> str:
    """An integer is an ID, as it is in the index of a DataFrame, and never the number of a row."""
    if isinstance(name, bool) or not isinstance(name, str | bytes | Integral):
        raise Refused("bad-input", f"{_LIST_OF_IDS}, and {name!r:.60} is no ID; FID and IID go in a file")
    return label_text(name)


def _lines(path: Path) -> Iterator[tuple[list[str], str]]:
    columns = None
    for number, (_, text) in enumerate(read_text(path)):
        fields = split(text)
        if not number and re.match(r"IID\s+#?FID\b", text, re.IGNORECASE):
            raise bad_file(path, "has its IID before its FID; exchange the two columns")
        if fields[0] == "#IID":  # a .psam without families, whose second column is not an ID
            columns = 1
        elif not fields[0].startswith("#"):
            yield fields[:columns], "\t".join(text.split("\t")[:columns])


def _sample_lines(
    listed: NameList, samples: Sequence[str], families: Sequence[str] | None
) -> list[list[str]]:
    """VCF and DataFrames allow spaces in IDs. If the cohort has any, only tabs surely divide a line."""
    if not listed.texts:
        return listed.lines
    spaced = any(split(each) != [each] for each in (*samples, *(families or ())))
    known, lines = set(samples), []
    for fields, text in zip(listed.lines, listed.texts, strict=True):
        by_tabs = text.split("\t")[:2]
        cut, whole = fields[:2][-1], by_tabs[-1]
        if not spaced and (len(split(by_tabs[0])) > 1 or len(split(whole)) < 2):  # nor has the line
            lines.append(fields)
            continue
        spaced_iid = len(by_tabs) == 1 and len(fields) > 2 and split(text, 1)[1] in known
        if (
            cut != whole.strip(" ")
            and cut in known
            and (spaced_iid or (whole in known) != (len(by_tabs) == 2))
        ):
            raise bad_file(
                listed.file or "",
                f"the line {text!r} could mean {cut!r} or {whole!r}; {_WRITE_TAB}",
            )
        if spaced_iid and whole not in known:
            by_tabs = split(text, 1)
        lines.append(by_tabs if by_tabs[-1] in known else fields)
    return lines
