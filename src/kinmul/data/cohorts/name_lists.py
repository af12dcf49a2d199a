"""Reads the lists of --keep, --remove, --extract and --exclude, and finds the samples that they name."""

import math
import os
import re
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import replace
from numbers import Integral
from pathlib import Path

import numpy as np

from kinmul.data.cohorts import batch_notes
from kinmul.data.cohorts.identity import WRITE_ZERO, RowNumbers, SampleId, match_ids, refuse_possible_rows
from kinmul.data.cohorts.reading import LISTS, NameList, Names, Reading
from kinmul.data.cohorts.source import Source
from kinmul.data.formats import frames
from kinmul.data.formats.sample_lists import is_value
from kinmul.data.labels import NO_FAMILY, SourceLabels, Step, label_text
from kinmul.data.panel import bad_file, check_name
from kinmul.data.text import read_text, split
from kinmul.errors import Refused

_TABLE_MARKS = re.compile('[",;]')  # of what a spreadsheet or R has saved
_WRITE_TAB = "write FID (0 for none), a tab and IID"
_LIST_OF_IDS = "keep, remove, extract and exclude take a file or a flat list of IDs"


def read_lists(reading: Reading) -> Reading:
    """Call it before several sources share the options: a pipe or an iterator gives its lines only once."""
    return replace(reading, **{option: listed_in(getattr(reading, option)) for option in LISTS})  # type: ignore[arg-type]


def find_samples(
    listed: NameList, labels: SourceLabels, option: str, path: Path | str
) -> tuple[list[int], int]:
    """The rows that a list names, and how many of its IDs name none. A line is IID, or FID and IID."""
    samples, listed = labels.samples or [], _with_sids_of_report(listed, labels)
    ids = [tuple(line[:2]) for line in _sample_lines(listed, samples, labels.families)]
    if not listed.has_fids:
        _refuse_iid_beside_number(ids, labels, option, listed.file or path)
    found = match_ids(ids, labels, option, path)
    if not found:
        refuse_table(listed, samples, option)
    if listed.of_integers:
        refuse_possible_rows([int(iid) for (iid,) in ids], labels, option, path)
    if listed.sids is None:
        return sorted({row for rows in found.values() for row in rows}), len(set(ids) - found.keys())
    by_line = [
        _with_sid(found.get(each, []), sid, labels, option, path)
        for each, sid in set(zip(ids, listed.sids, strict=True))
    ]
    return sorted({row for rows in by_line for row in rows}), by_line.count([])


def _with_sids_of_report(listed: NameList, labels: SourceLabels) -> NameList:
    """Lines that were cut from a .het have lost the heading which said that their last ID is a SID."""
    count = 3 if labels.families else 2
    if not labels.sids or listed.sids or not all(_is_of_het(line, count) for line in listed.lines):
        return listed
    if not set(sids := [line[count - 1] for line in listed.lines]).issubset(labels.sids):
        return listed
    return NameList([line[: count - 1] for line in listed.lines], listed.file, [], has_fids=True, sids=sids)


def _with_sid(rows: list[int], sid: str, labels: SourceLabels, option: str, path: Path | str) -> list[int]:
    """Those of one person's samples that a line with this SID means."""
    if labels.sids:
        return [row for row in rows if labels.sids[row] == sid]
    if rows[1:]:
        raise bad_file(
            path,
            f"--{option} names one of the {len(rows)} samples of {labels.iid(rows[0])!r} by its SID, which "
            "only a .psam records; name the .pgen, or give each sample an ID of its own",
        )
    return rows


def refuse_unstored_sids(source: Source, reading: Reading) -> None:
    """A cohort that was stored from a .pgen may hold another of a person's samples than a list means."""
    if source.labels.sids or not any(name.endswith(".pgen") for name in source.files):
        return
    for listed in filter(None, map(listed_in, (reading.keep, reading.remove))):
        if set(listed.sids or ()) - {"0"}:
            raise bad_file(
                listed.file or "",
                f"has a column SID, which {source.name} does not record; name its .pgen, or leave that "
                "column out to mean all of a person's samples",
            )


def _refuse_iid_beside_number(
    ids: list[SampleId], labels: SourceLabels, option: str, path: Path | str
) -> None:
    """A report on samples without families has an IID and then a number, which may be another's IID."""
    doubtful = {each for each in ids if each[0] not in (NO_FAMILY, each[-1]) and is_value(each[1])}
    if not doubtful:
        return
    doubtful.difference_update(zip(labels.families or (), labels.samples or (), strict=False))
    without_family = _without_family(labels)
    if line := min((each for each in doubtful if each[0] in without_family), default=None):
        raise bad_file(
            path,
            f"the line of --{option} that begins {' '.join(line)!r} could mean the sample {line[0]!r} or "
            f"{line[1]!r}; begin the list with a heading, #IID or #FID IID",
        )


def _without_family(labels: SourceLabels) -> set[str]:
    """The IIDs of the samples that have no FID."""
    if not labels.may_lack_families:
        return set()
    return {iid for row, iid in enumerate(labels.samples or ()) if labels.fid(row) == NO_FAMILY}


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
    """Yields notes on lists that hardly fit, and on a grown cohort's batches.

    A list may cover other cohorts too, so as in plink2 none is refused.
    """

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
    for source in sources:
        yield from batch_notes.of_grown(source, reading)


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
    if a.families and (in_b := _without_family(b)):
        theirs = {ids for ids in zip(a.families, a.samples, strict=True) if ids[0] not in (NO_FAMILY, ids[1])}
        used = {ids for line in lines if (ids := tuple(line[:2]))[-1] in in_b}
        own = {ids[-1] for ids in used - theirs}
        if own and (doubtful := in_b - own) and not any(ids[:-1] == (NO_FAMILY,) for ids in used):
            raise bad_file(name, f"--keep may mean the other cohort's {min(doubtful)!r}; {WRITE_ZERO}")


def listed_in(names: Names | NameList | None) -> NameList | None:
    """Reads a list that an option gives, unless that has been done."""
    if names is None or isinstance(names, NameList):
        return names
    if isinstance(names, str | os.PathLike):
        check_name(Path(names))
        return _read(Path(names))
    if isinstance(names, RowNumbers):
        return NameList(list(map(list, names.ids())), None, [], has_fids=True, of_integers=not names.have_ids)
    if isinstance(names, bytes) or not isinstance(names, Iterable) or getattr(names, "ndim", 1) != 1:
        raise Refused("bad-input", f"{_LIST_OF_IDS}, and not this {type(names).__name__}")
    is_called_ids = frames.names_samples(getattr(names, "name", None))
    if hasattr(names, "dims"):  # the entries of a DataArray are DataArrays
        names = np.asarray(names).tolist()
    given: list[object] = list(names)
    integers = not is_called_ids and all(isinstance(name, Integral) for name in given)
    return NameList([[_id(name)] for name in given], None, [], of_integers=integers)


def marker_names(names: Names | NameList | None) -> set[str] | None:
    """As in plink2, every field of every line is a name."""
    listed = listed_in(names)
    return {name for line in listed.lines for name in line} if listed else None


def _id(name: object) -> str:
    """An integer is an ID, as it is in the index of a DataFrame, and never the number of a row."""
    if isinstance(name, bool) or not isinstance(name, str | bytes | Integral):
        raise Refused("bad-input", f"{_LIST_OF_IDS}, and {name!r:.60} is no ID; FID and IID go in a file")
    return label_text(name)


def _read(path: Path) -> NameList:
    lines, texts, sids, heading = [], [], [], list[str]()
    for number, (_, text) in enumerate(read_text(path)):
        fields = split(text)
        by_tabs = text.strip().split("\t") if "\t" in text.strip() else fields
        if not number and re.match(r"IID\s+#?FID\b", text, re.IGNORECASE):
            raise bad_file(path, "has its IID before its FID; exchange the two columns")
        if fields[0] in ("#FID", "#IID") or (not number and fields[0] in ("FID", "IID") and fields[1:]):
            heading = [fields[0].removeprefix("#"), *fields[1:]]
        elif not fields[0].startswith("#") or _is_of_het(by_tabs, 1):  # a VCF's ID may begin with #
            # Without families, the second column is not an ID.
            columns = 1 if heading[:1] == ["IID"] or _is_of_het(by_tabs, 1) else None
            lines.append([by_tabs[0].strip()] if columns else fields)
            texts.append("\t".join(text.split("\t")[:columns]))
            if "SID" in heading[1:3]:
                sids.append(dict(zip(heading, fields, strict=False)).get("SID", ""))
    if sids and not (len(sids) == len(lines) and all(sids)):
        raise bad_file(path, "has a column SID, but not on every line")
    # A report has each sample once, so a first column that repeats has families.
    firsts, seconds = ({line[at] for line in lines if line[1:]} for at in (0, 1))
    has_fids = heading[:1] == ["FID"] or path.suffix == ".fam" or len(firsts) < len(seconds) == len(lines)
    return NameList(lines, path.name, texts, has_fids=has_fids, sids=sids or None)


def _is_of_het(fields: list[str], ids: int) -> bool:
    """Whether a line is so many IDs, O(HOM), E(HOM), OBS_CT and F, as in a .het report."""
    if len(fields) != ids + 4:
        return False
    try:
        observed, expected, calls, f = map(float, fields[ids:])
    except ValueError:
        return False
    # That is the definition of F, to the six digits that a report has.
    return 0 < expected < calls and math.isclose(
        observed, expected + f * (calls - expected), abs_tol=calls / 5e4
    )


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
