"""The components that PC-Relate is given, and the .pcs file that records those which it has used."""

import re
from collections.abc import Callable, Mapping, Sequence
from dataclasses import asdict, dataclass
from itertools import chain
from pathlib import Path
from typing import Any, Self
from weakref import WeakKeyDictionary

import numpy as np

from kinmul.analyses.grm import RELATIONSHIP
from kinmul.analyses.kinship import CALLS
from kinmul.analyses.pc_relate import PAIRS_OF, SCORE
from kinmul.analyses.review import Sample, describe_small_groups, small_groups
from kinmul.analyses.steps.pca import MOST_COMPONENTS
from kinmul.arithmetic.thin.dense import Matrix, Vectors
from kinmul.client.export import lines
from kinmul.client.export.lines import Column, Names
from kinmul.client.tiles.stored import Described, StoredResult
from kinmul.data.cohorts.identity import rows_in_table
from kinmul.data.formats import per_sample
from kinmul.data.labels import SourceLabels
from kinmul.data.panel import check_name
from kinmul.data.text import read_text, split
from kinmul.errors import Refused

_EXPECTED = "it should have the columns FID IID PC1 ..., as `kinmul pca` and plink2 write them"
_USED = WeakKeyDictionary[StoredResult, Vectors]()  # so that an open result is read only once for them


@dataclass(frozen=True)
class GivenComponents:
    name: str
    scores: Matrix  # samples by components
    samples: Sequence[str] | None = None  # without IDs they are in the cohort's order
    families: Sequence[str] | None = None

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
        """Rows go by their IDs if they have any, and columns by their headings."""
        try:
            ids, values, headings = per_sample.read(given)
            if headings is not None:
                values = values[:, _components_of_frame(headings, values, has_ids=bool(ids.samples))]
            scores = np.array(values, np.float64)
        except Refused:
            raise
        except (TypeError, ValueError):
            raise Refused("bad-input", "pcs takes a number, a file, or an array of numbers") from None
        if headings and not ids.samples and _begins_with_ids(scores):
            raise Refused("bad-input", f"the first columns of pcs look like IDs; {_EXPECTED}")
        return cls("pcs", scores, ids.samples, ids.families)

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
        wanted = _components(headings)
        if not wanted and headings[:3] != ["FID", "IID", "TRAINED"]:  # a result that needed none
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

    def of_cohort(
        self,
        count: int,
        samples: list[str] | None,
        families: list[str] | None,
        with_calls: Callable[[list[int]], list[int]] = list,
    ) -> Vectors:
        """In the order of this cohort. `with_calls` picks from some of its rows those that have any call."""
        own, cohort = SourceLabels(self.samples, self.families), SourceLabels(samples, families)
        remedy = "project them onto its components, or leave them out with --keep"
        scores = self.scores[rows_in_table(own, len(self.scores), cohort, count, "pcs", self.name, remedy)]
        unknown = np.flatnonzero(np.isnan(scores).any(axis=1)).tolist()
        if unknown and (called := with_calls(unknown)):
            raise Refused(
                "bad-input",
                f"{self.name} has NaN for the components of {len(called):,} samples that have calls, such as "
                f"{cohort.iid(called[0])!r}; {remedy}",
            )
        scores[unknown] = 0  # no sum has a term for a sample without calls
        return scores.astype(np.float32)


def _components(headings: list[str]) -> list[int]:
    return [at for at, each in enumerate(headings) if re.fullmatch(r"PC[_ ]?\d+(_AVG)?", each, re.IGNORECASE)]


def _components_of_frame(headings: list[str], values: Matrix, *, has_ids: bool) -> list[int]:
    """As in a file, or else all the columns, if they are numbered alike: 0, 1, 2 or EV1, EV2.

    Shares of ancestry, such as AFR and EUR, will do too. Whole numbers, such as ages or IDs, will not.
    """
    wanted = _components(headings)
    stems = {re.sub(r"\d+$", "", each) for each in headings}
    if not wanted and len(stems) == 1 and stems.isdisjoint(headings):
        return list(range(len(headings)))
    if not wanted and (np.array(values, np.float64) % 1 > 0).any(axis=0).all():
        wanted = list(range(len(headings)))
    if not wanted:
        raise Refused("bad-input", f"pcs has no components; {_EXPECTED}")
    if not has_ids and (others := [each for at, each in enumerate(headings) if at not in wanted]):
        raise Refused("bad-input", f"pcs has a column {others[0]!r}, which may hold its IDs; {_EXPECTED}")
    return wanted


def _begins_with_ids(scores: Matrix) -> bool:
    """Whether a first or second column has whole numbers that all differ, although the last has fractions."""
    whole = (scores == scores.round()).all(axis=0)
    return not whole[-1] and any(len(set(scores[:, at])) == len(scores) for at in np.flatnonzero(whole[:2]))


def beside(main: Path) -> Path:
    """The .pcs file of a .kin0 file."""
    return main.with_name(f"{main.name}.pcs")


def has_model(result: Described) -> bool:
    return result.outline.reducer.startswith("pc-relate")


def terms_of(provenance: Mapping[str, Any]) -> tuple[int, int]:
    """The numbers of a result's components, and of its groups of samples that leave markers out."""
    groups = (reducer := provenance["plan"]["reducer"]).get("groups", 0)
    return reducer["components"] - groups, groups


def used_by(result: StoredResult) -> Vectors:
    """For each sample, 1 if it trained and else 0, its components, and 1 for each group that it is in."""
    if result in _USED:
        return _USED[result]
    records = PAIRS_OF.get(result.outline.reducer, RELATIONSHIP)
    columns = 1 + sum(terms_of(result.provenance))
    table = np.empty((result.shape[0], columns), np.float32)
    for *_, scores in result._each_part(records, CALLS, SCORE):
        table[scores["row"], scores["column"]] = scores["value"]
    _USED[result] = table
    return table


def small_groups_of(result: Described) -> list[list[Sample]]:
    """The small groups for which kinmul has chosen components. Given components are the user's word."""
    steps = result.provenance["model"]["steps"] if has_model(result) else []
    if not (isinstance(result, StoredResult) and steps and steps[-1]["step"] == "ancestry"):
        return []
    groups = small_groups(used_by(result)[:, : 1 + terms_of(result.provenance)[0]])
    return [[Sample.of(result.ids[0], row) for row in group] for group in groups]


def warnings_of(result: Described) -> list[str]:
    groups = small_groups_of(result)
    return [describe_small_groups(groups)] if groups else []


def notes_of(result: Described) -> dict[str, object]:
    groups = [list(map(asdict, group)) for group in small_groups_of(result)]
    return {"small_ancestries": groups} if groups else {}


def write(result: StoredResult, path: Path) -> None:
    table, ids = used_by(result), result.identities()[0]
    names = Names(list(map("\t".join, zip(ids.get("FID1") or ["0"] * len(table), ids["IID1"], strict=True))))
    counts = zip(("PC", "GROUP"), terms_of(result.provenance), strict=True)
    headings = ["#FID", "IID", "TRAINED", *(f"{stem}{n + 1}" for stem, count in counts for n in range(count))]
    parts = lines.of_records(
        [np.arange(len(table))], lambda at: [Column(at, names), Column(table[at], digits=9)]
    )
    with path.open("wb") as file:
        file.writelines(chain(["\t".join(headings).encode(), b"\n"], (part for _, part in parts)))
