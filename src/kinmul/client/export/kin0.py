"""Writes a .kin0 file: the columns of `plink2 --make-king-table counts`, and the degree of relationship."""

import json
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import asdict
from itertools import compress, repeat
from pathlib import Path
from typing import cast

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses.kinship import degree_numbers, six_digits
from kinmul.analyses.review import Review, Reviewer
from kinmul.client.export import lines, pcs
from kinmul.client.export.destinations import check_text, open_text, sidecar, together, whole_text
from kinmul.client.export.lines import Column, Names
from kinmul.client.tiles.stored import Described, StoredResult
from kinmul.data.labels import refuse_control_characters
from kinmul.errors import Refused
from kinmul.protocol.models import PoorlyCalled


def files_of(path: Path, *, has_model: bool) -> list[Path]:
    """All that is written for a list of pairs. The provenance comes last."""
    return [path, *[pcs.beside(path)] * has_model, sidecar(path)]


def save(
    pairs: Described,
    tiles: Iterable[NDArray[np.void]],
    path: Path,
    poorly_called: Sequence[PoorlyCalled],
    reviewer: Reviewer,
    lists: Mapping[Path, list[int]] = {},
) -> Review:
    """Writes the pairs, with their provenance and any `lists` of samples. Returns their review."""
    for each in (path, *lists):
        check_text(each)
    _, *model, described = files_of(path, has_model=pcs.has_model(pairs))
    with together(path, *lists, *model, described) as (draft, *others, notes), open_text(draft) as file:
        if model:
            pcs.write(cast(StoredResult, pairs), others.pop())
        for other, samples in zip(others, lists.values(), strict=True):
            with open_text(other) as listed:
                listed.writelines(_sample_lines(pairs, samples))
        file.buffer.writelines(part for _, part in text(pairs, reviewer.watch(tiles), path.parent))
        review = reviewer.review(poorly_called)
        told = notes_of(pairs, poorly_called, review) | {"provenance": pairs.provenance}
        notes.write_text(json.dumps(told, indent=1))
    return review


def notes_of(pairs: Described, poorly_called: Sequence[PoorlyCalled], review: Review) -> dict[str, object]:
    """The fields of a .kin0.json file, but for the provenance."""
    return {
        "pairs": sum(review.degrees.values()),
        **({"only_new_pairs": True} if any(new_from(pairs)) else {}),
        "poorly_called": [each.model_dump() for each in poorly_called],
        "review": asdict(review),
        **pcs.notes_of(pairs),
    }


def new_from(pairs: Described) -> Sequence[int]:
    """The first new row and column. A pair is listed only if it has a new sample."""
    return cast(dict[str, Sequence[int]], pairs.provenance["plan"]["reducer"]).get("new_from", (0, 0))


def text(
    pairs: Described, tiles: Iterable[NDArray[np.void]], folder: Path | None = None
) -> Iterator[tuple[int, bytes]]:
    """The file in parts, each with its number of pairs. Without a `folder` they are sorted in memory."""
    yield 0, f"#{pairs.id_columns([], [])[0]}\tNSNP\tHETHET\tIBS0\tKINSHIP\tDEGREE\n".encode()
    yield from lines.of_pairs(pairs, tiles, _columns, folder)


def check_unrelated(path: Path, *, one_cohort: bool) -> None:
    """Call it before the job, so that no work is wasted."""
    check_text(path)
    if not one_cohort:
        raise Refused("bad-input", "an unrelated set needs the pairs within one cohort; leave out the second")


def save_samples(pairs: Described, rows: list[int], path: Path) -> int:
    """Writes the FID and IID of these samples of the first cohort. PLINK takes an FID of 0 for no family."""
    check_text(path)
    with whole_text(path) as file:
        file.writelines(_sample_lines(pairs, rows))
    return len(rows)


def _sample_lines(pairs: Described, rows: list[int]) -> Iterator[str]:
    """`rows` are in order."""
    ids, kept = pairs.ids[0], np.zeros(pairs.shape[0], bool)
    kept[rows] = True

    def named(wanted: NDArray[np.bool_]) -> Iterator[tuple[str, str]]:
        everybody = zip(ids.families or repeat("0"), ids.samples or map(str, range(len(kept))), strict=False)
        return compress(everybody, wanted.tobytes())

    refuse_control_characters(ids.samples, ids.families)  # which earlier versions stored
    if shared := set(named(~kept)).intersection(named(kept)):
        raise Refused(
            "bad-input",
            f"the unrelated set cannot be listed by ID: {min(shared)[1]!r} means a sample in it and one that "
            "is left out; give each sample an ID of its own, or take the rows from `pairs.unrelated()`",
        )
    return (f"{fid}\t{iid}\n" for fid, iid in named(kept))


def _columns(pairs: NDArray[np.void]) -> list[Column]:
    names, degrees = degree_numbers(pairs)
    return [
        *(Column(pairs[name]) for name in ("nsnp", "hethet", "ibs0")),
        Column(six_digits(pairs), digits=6),
        Column(degrees, Names(names)),
    ]
