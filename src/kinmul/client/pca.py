"""Principal components and projections: their requests, and the functions that upload, submit and wait."""

import os
from collections.abc import Iterable
from dataclasses import replace
from pathlib import Path
from typing import Unpack, cast

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses.steps.pca import COMPONENTS, PASSES
from kinmul.client import requests
from kinmul.client.cohorts.cohort import Cohort
from kinmul.client.cohorts.inputs import Input, read_inputs, resolve
from kinmul.client.connection import Client, connect
from kinmul.client.export.eigenvec import read_loadings
from kinmul.client.requests import AskedJob, Computing, Monitor, PreparedJob, deleted_if_refused
from kinmul.client.results.components import Components, Projections
from kinmul.client.transport.service import validated
from kinmul.data.cohorts.identity import rows_in_table
from kinmul.data.cohorts.name_lists import find_samples, listed_in, mostly_not_found, read_lists
from kinmul.data.cohorts.reading import Missing, NameList, Names, Reading, ReadingOptions, with_options
from kinmul.data.formats import per_sample
from kinmul.data.labels import SourceLabels, Step
from kinmul.data.tallies import MISSED
from kinmul.errors import Refused
from kinmul.planning.plan import Scheme
from kinmul.protocol import models, numbers

Training = Names | NDArray[np.bool_]
Onto = str | os.PathLike[str] | Components


@with_options
def pca(
    a: Input,
    pcs: int = COMPONENTS,
    client: Client | None = None,
    *,
    train: Training | None = None,
    missing: Missing | None = None,
    all_chromosomes: bool = False,
    max_passes: int = PASSES,
    approx: bool = False,
    scheme: Scheme = "polynomial",
    reuse: bool = True,
    **options: Unpack[ReadingOptions],
) -> Components:
    """Principal components over the autosomes, as `plink2 --pca` defines them.

    Args:
        a: Samples by markers: a path, a pattern or a list of paths, an array, a DataFrame or DataArray,
            or a stored cohort, its ID or its name. A string that names both files and a cohort is refused.
        pcs: The number of components.
        client: By default `kinmul.connect()`.
        train: The samples that define the components, as `keep` takes them, or True or False for each. The
            others are projected. By default everybody trains.
        all_chromosomes: Counts X, Y and MT too, which are otherwise left out.
        max_passes: The job fails if it has not converged after so many passes over the genotypes.
        approx: With missing calls and over 5,000 training samples, takes each pair's number of markers from
            the two call rates. That suits any size, but weak components may differ from plink2's exact ones.
        scheme: "uncoded" is the baseline without a code.
        reuse: False computes afresh although the same result is stored.
    """
    reading = Reading(missing=missing or Reading.missing, **options)
    computing = Computing(scheme=scheme, reuse=reuse)
    asked = AskedJob(client or connect(), a, None, reading, computing, Monitor(), all_chromosomes)
    request = request_pca(asked, pcs=pcs, train=train, max_passes=max_passes, approx=approx)
    return request.submit().result()


@with_options
def project(
    b: Input,
    onto: Onto,
    client: Client | None = None,
    *,
    missing: Missing | None = None,
    align: bool = False,
    all_chromosomes: bool = False,
    scheme: Scheme = "polynomial",
    reuse: bool = True,
    **options: Unpack[ReadingOptions],
) -> Projections:
    """Places samples on principal components that were computed before.

    Args:
        b: Samples by markers: a path, a pattern or a list of paths, an array, a DataFrame or DataArray,
            or a stored cohort, its ID or its name. A string that names both files and a cohort is refused.
        onto: What `kinmul.pca` returned, or the prefix to which it was saved.
        client: By default `kinmul.connect()`.
        all_chromosomes: Reads X, Y and MT too, which are otherwise left out.
        scheme: "uncoded" is the baseline without a code.
        reuse: False computes afresh although the same result is stored.
    """
    reading = Reading(missing=missing or Reading.missing, align=align, **options)
    computing = Computing(scheme=scheme, reuse=reuse)
    asked = AskedJob(client or connect(), b, None, reading, computing, Monitor(), all_chromosomes)
    return request_projection(asked, onto=onto).submit().result()


def request_pca(
    asked: AskedJob, *, pcs: int, train: Training | None, max_passes: int, approx: bool
) -> PreparedJob[Components]:
    fields = {
        "reducer": "pca",
        "pcs": pcs,
        "max_passes": max_passes,
        "approx": approx,
        "all_chromosomes": asked.all_chromosomes,
    }
    validated(models.Submission, a="a", **fields)  # so that a mistake shows before the upload
    chosen = train if train is None or _is_mask(train) else listed_in(train)  # likewise
    stored = requests._store(asked.autosomal())
    if chosen is not None:
        with deleted_if_refused(stored.uploaded):
            fields["train"] = numbers.to_text(_training_rows(stored.cohorts[0], chosen, asked.monitor))
    return requests._request(asked, stored, **fields)


def request_projection(asked: AskedJob, *, onto: Onto) -> PreparedJob[Projections]:
    """The loadings are uploaded as a second cohort, so they are as durable and as private as one."""
    with asked.monitor.reading():
        loadings = onto._labelled_loadings() if isinstance(onto, Components) else read_loadings(Path(onto))
        given, reading = resolve(asked.client._service, asked.a), read_lists(asked.reading)
        [cohort] = read_inputs(
            given, None, replace(reading, autosomes_if_known=not asked.all_chromosomes, onto_loadings=True)
        )
        held, cohort = loadings.match(cohort, reading)
        loadings.require_to_place(held, cohort)
    for note in mostly_not_found([cohort], reading):
        asked.monitor.note(note)
    both = replace(asked, a=cohort, b=replace(held, temporary=True), reading=Reading(missing="pairwise"))
    stored = requests._store(both)
    return requests._request(asked, stored, reducer="projection")


def _is_mask(train: Training) -> bool:
    """Whether it has True or False for each sample, and not IDs."""
    kind = getattr(getattr(train, "dtype", None), "kind", None)
    if isinstance(train, list | tuple) or kind == "O":
        values = list(cast(Iterable[object], train))
        return bool(values) and all(isinstance(each, bool | np.bool_) for each in values)
    return kind == "b"


def with_calls(cohort: Cohort, rows: list[int]) -> list[int]:
    """Those of these samples, which are in ascending order, that have any call."""
    markers = cohort.shape[1]
    tallies = cohort._open("pairwise").take_samples(rows).tally(np.zeros((1, markers), np.int64))
    return [row for row, missed in zip(rows, tallies[0, :, MISSED], strict=True) if missed < markers]


def _training_rows(cohort: Cohort, chosen: NameList | Training, monitor: Monitor) -> NDArray[np.integer]:
    stored = cohort.labels()
    steps = [Step(**step.model_dump()) for step in stored.steps]
    labels, count = SourceLabels(stored.samples, stored.families).with_history(steps), cohort.shape[0]
    if not isinstance(chosen, NameList):
        ids, flags, _ = per_sample.read(chosen)
        if flags.ndim != 1 or not (ids.samples or len(flags) == count):
            raise Refused("bad-input", f"train has the shape {flags.shape}, for {count:,} samples")
        remedy = "index it by the samples' IDs, or pass a plain array in the cohort's order"
        return np.flatnonzero(flags[rows_in_table(ids, len(flags), labels, count, "train", "train", remedy)])
    if not labels.samples:
        raise Refused(
            "bad-input", "--train lists IDs, and the cohort has none; in Python, give True or False for each"
        )
    name = cohort.info.source or cohort.id
    rows, absent = find_samples(chosen, labels, "train", name)
    if not rows:
        raise Refused(
            "bad-input",
            f"{name} has none of the samples that --train lists; its first is {labels.samples[0]}",
        )
    if absent > len(rows):
        listed = f"lists {len(rows) + absent:,} samples, and only {len(rows):,} were found"
        monitor.note(f"--train {listed}. Check its FIDs and IIDs.")
    return np.array(rows)
