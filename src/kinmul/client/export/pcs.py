"""The components that PC-Relate is given, and the .pcs file that records those which it has used."""

import re
from collections import Counter
from dataclasses import dataclass
from itertools import chain
from pathlib import Path
from typing import Any, Self, cast

import numpy as np

from kinmul.analyses.grm import RELATIONSHIP
from kinmul.analyses.kinship import CALLS
from kinmul.analyses.pc_relate import PAIRS_OF, SCORE
from kinmul.analyses.steps.pca import MOST_COMPONENTS
from kinmul.arithmetic.thin.dense import Matrix, Vectors
from kinmul.client.export import lines
from kinmul.client.export.lines import Column, Names
from kinmul.client.tiles.stored import Described, StoredResult
from kinmul.data.panel import check_name
from kinmul.data.text import read_text, split
from kinmul.errors import Refused

_EXPECTED = "it should have the columns FID IID PC1 ..., as `kinmul pca` and plink2 write them"


@dataclass(frozen=True)
class GivenComponents:
    name: str
    scores: Matrix  # samples by components
    samples: list[str] | None = None  # without IDs they are in the cohort's order
    families: list[str] | None = None

    def __post_init__(self) -> None:
        if self.scores.ndim != 2 or self.scores.shape[1] > MOST_COMPONENTS:
            raise Refused(
                "bad-input",
                f"{self.name} has the shape {self.scores.shape}, and --pcs takes samples by up to "
                f"{MOST_COMPONENTS} components",
            )
        # A sample without any call has no component at all.
        if len(bad := np.flatnonzero(~(np.abs(self.scores) < 1e15).all(1) & ~np.isnan(self.scores).all(1))):
            who = repr(self.samples[bad[0]]) if self.samples else f"row {bad[0]}"
            raise Refused("bad-input", f"in {self.name}, a component of {who} is missing or infinite")

    @classmethod
    def of_array(cls, given: object) -> Self:
        """A DataFrame's IDs are its columns IID and FID, or else its index if that has texts."""
        ids: list[list[str] | None] = []
        if hasattr(frame := cast(Any, given), "columns") and "IID" in frame.columns:
            ids = [list(map(str, frame[name])) if name in frame.columns else None for name in ("IID", "FID")]
            given = frame.filter(regex=r"^PC\d+$")
        elif hasattr(frame, "columns") and all(isinstance(each, str) for each in frame.index):
            ids = [list(frame.index)]
        try:
            return cls("pcs", np.array(given, np.float64), *ids)
        except (TypeError, ValueError):
            raise Refused("bad-input", "pcs takes a number, a file, or an array of numbers") from None

    @classmethod
    def read(cls, name: str) -> Self:
        """Columns go by their headings. PLINK 1 and GCTA write none, and then FID and IID come first."""
        check_name(path := Path(name))
        rows = (
            (at, [each.strip(' "') for each in (text.rstrip().split("\t") if "\t" in text else split(text))])
            for at, text in read_text(path)
        )
        first = next(rows, (1, []))
        headings = [each.lstrip("#").upper() for each in first[1]]
        if "IID" not in headings:
            headings, rows = ["FID", "IID", *["PC1"] * (len(headings) - 2)], chain([first], rows)  # type: ignore[assignment]
        wanted = [at for at, each in enumerate(headings) if re.fullmatch(r"PC\d+(_AVG)?", each)]
        if not wanted and headings != ["FID", "IID", "TRAINED"]:  # a result that needed none
            raise Refused("bad-input", f"{path} has no components; {_EXPECTED}, with tabs or spaces between")
        ids, scores = {name: list[str]() for name in ("IID", "FID") if name in headings}, list[float]()
        places = [(headings.index(name), column) for name, column in ids.items()]
        for number, fields in rows:
            try:
                if len(fields) != len(headings):
                    raise ValueError(f"it has {len(fields)} fields, and not {len(headings)}")
                scores += map(float, map(fields.__getitem__, wanted))
            except ValueError as error:
                raise Refused(
                    "bad-input", f"line {number} of {path} is damaged: {error}; {_EXPECTED}"
                ) from None
            for at, column in places:
                column.append(fields[at])
        return cls(
            path.name, np.array(scores).reshape(len(ids["IID"]), len(wanted)), ids["IID"], ids.get("FID")
        )

    def of_cohort(self, count: int, samples: list[str] | None, families: list[str] | None) -> Vectors:
        """In the order of this cohort. The FID is part of an ID only where an IID repeats."""
        if self.samples is None:
            if len(self.scores) != count:
                raise Refused(
                    "bad-input", f"{self.name} has {len(self.scores):,} rows, for {count:,} samples"
                )
            return np.nan_to_num(self.scores).astype(np.float32)
        sides = (self.samples, self.families), (samples or list(map(str, range(count))), families)
        repeated = {iid for own, _ in sides for iid, times in Counter(own).items() if times > 1}
        listed, needed = (
            [f"{fids[at] if fids else 0} {iid}" if iid in repeated else iid for at, iid in enumerate(own)]
            for own, fids in sides
        )
        rows, times = {name: row for row, name in enumerate(listed)}, Counter(listed + needed)
        if lacking := [name for name in needed if name not in rows]:
            raise Refused(
                "bad-input",
                f"{self.name} lacks {len(lacking):,} of the {count:,} samples, such as {lacking[0]!r}; "
                "project them onto its components, or leave them out with --keep",
            )
        if twice := [name for name in needed if times[name] > 2]:
            raise Refused("bad-input", f"the ID {twice[0]!r} occurs twice in {self.name}, or in the cohort")
        return np.asarray(np.nan_to_num(self.scores[[rows[name] for name in needed]]), np.float32)


def beside(main: Path) -> Path:
    """The .pcs file of a .kin0 file."""
    return main.with_name(f"{main.name}.pcs")


def has_model(result: Described) -> bool:
    return result.outline.reducer.startswith("pc-relate")


def used_by(result: StoredResult) -> Vectors:
    """For each sample, 1 if it trained and else 0, and then its components."""
    records = PAIRS_OF.get(result.outline.reducer, RELATIONSHIP)
    columns = 1 + cast(dict[str, int], result.provenance["plan"]["reducer"])["components"]
    table = np.empty((result.shape[0], columns), np.float32)
    for *_, scores in result._each_part(records, CALLS, SCORE):
        table[scores["row"], scores["column"]] = scores["value"]
    return table


def write(result: StoredResult, path: Path) -> None:
    table, ids = used_by(result), result.identities()[0]
    names = Names(list(map("\t".join, zip(ids.get("FID1") or ["0"] * len(table), ids["IID1"], strict=True))))
    headings = ["#FID", "IID", "TRAINED", *(f"PC{number}" for number in range(1, table.shape[1]))]
    parts = lines.of_records(
        [np.arange(len(table))], lambda at: [Column(at, names), Column(table[at], digits=9)]
    )
    with path.open("wb") as file:
        file.writelines(chain(["\t".join(headings).encode(), b"\n"], (part for _, part in parts)))
