"""The jobs that lead to PC-Relate: KING for a training set, components, the regression, and last the pairs.

The model of ancestry is uploaded as the last job's second cohort, so it is as durable and as private as one.
That cohort's steps record each choice.
"""

import math
import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field, replace
from functools import partial
from numbers import Integral
from typing import Any, Literal, TypeAlias, cast

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses.grm import Method
from kinmul.analyses.interface import Kind
from kinmul.analyses.kinship import DUPLICATE, FIRST_DEGREE, SECOND_DEGREE, THIRD_DEGREE
from kinmul.analyses.pc_relate import PcRelate
from kinmul.analyses.review import SCATTERS, some_of
from kinmul.analyses.steps import ancestry_model
from kinmul.analyses.steps.interface import Answer, as_codes
from kinmul.analyses.steps.pair_counts import MOST_SAMPLES
from kinmul.analyses.steps.pca import MOST_COMPONENTS
from kinmul.analyses.steps.unfitted import MOST_GROUPS, Groups
from kinmul.arithmetic.thin.dense import Vectors
from kinmul.client import inbred, pca, requests
from kinmul.client.cohorts.cohort import Cohort
from kinmul.client.connection import Client
from kinmul.client.export.pcs import GivenComponents
from kinmul.client.job import AnyMatrix, Job, ResultT
from kinmul.client.marker_files import MarkerOptions
from kinmul.client.requests import AskedJob, Computing, PreparedJob, deleted_if_refused
from kinmul.client.results.components import Scores
from kinmul.client.results.pairs import Pairs, training_rows
from kinmul.client.transport.service import validated
from kinmul.data.cohorts.name_lists import listed_in
from kinmul.data.cohorts.reading import NameList
from kinmul.data.cohorts.source import Source
from kinmul.data.labels import HOW_TO_MERGE, Step
from kinmul.data.packing import MISSING, pack
from kinmul.data.tallies import MISSED, WEIGHED
from kinmul.errors import JobFailed, KinmulError, Refused
from kinmul.protocol import models, numbers

Pcs: TypeAlias = int | str | os.PathLike[str] | Scores | NDArray[np.floating]
# The regression takes a sample's leverage, as a share, from its kinships. This much may cost a degree.
_HIGH_LEVERAGE = 0.25
_NEARLY_IDENTICAL = 0.45  # as a kinship
_SHARED_ON_AN_ARRAY = 100  # markers, on average, between a poorly called sample and the other such samples


@dataclass(frozen=True)
class Adjusting:
    """A method, with the options by which PC-Relate allows for ancestry."""

    method: str
    pcs: Pcs | None = None
    train: pca.Training | None = None

    def __post_init__(self) -> None:
        if self.method != "pc-relate" and (self.pcs is not None or self.train is not None):
            raise Refused("bad-input", "--pcs and --train are options of PC-Relate; add --method pc-relate")


def request_pairs(
    asked: AskedJob, how: Adjusting, *, minimum: float | None, new: bool = False
) -> PreparedJob[Pairs]:
    """By either method."""
    if how.method == "king":
        return requests.request_kinship(asked, minimum=minimum, new=new)
    if how.method != "pc-relate":
        raise Refused("bad-input", f"the method is 'king' or 'pc-relate', not {how.method!r}")
    if new:
        raise Refused("bad-input", "a batch changes all of PC-Relate's pairs; leave out --new")
    if asked.b is not None:
        raise Refused("bad-input", f"PC-Relate finds the pairs within one cohort; {HOW_TO_MERGE}")
    return _request(asked, how, "pc-relate", minimum)


def request_matrix(
    asked: AskedJob, how: Adjusting, *, cutoff: float | None, markers: MarkerOptions
) -> PreparedJob[AnyMatrix]:
    """By any method."""
    if how.method != "pc-relate":
        return requests.request_grm(asked, method=cast(Method, how.method), cutoff=cutoff, markers=markers)
    if markers or asked.b is not None:
        raise Refused(
            "bad-input",
            "PC-Relate's matrix is of one cohort, with its own frequencies and no weights or groups; leave "
            "those out, and make one cohort of two with `kinmul cohorts merge`",
        )
    if cutoff is None:
        raise Refused("bad-input", "PC-Relate's matrix is sparse; give a cutoff, such as --sparse 0.05")
    return _request(asked, how, "pc-relate-grm", cutoff)


def _request(
    asked: AskedJob, how: Adjusting, reducer: Literal["pc-relate", "pc-relate-grm"], minimum: float | None
) -> PreparedJob[ResultT]:
    """Runs all jobs but the last. Any mistake in the options shows before the upload."""
    validated(models.Submission, a="a", minimum=minimum, **vars(asked.computing))
    if asked.computing.screen == "sampled":
        raise Refused("bad-input", "PC-Relate has no sampled screen; leave out --screen")
    components = _count_or_given(how.pcs)
    chosen = how.train if how.train is None or pca._is_mask(how.train) else listed_in(how.train)
    stored = requests._store(asked.autosomal())
    stages = _Stages(asked, stored.cohorts[0])
    with deleted_if_refused(stored.uploaded):
        _require_quota(asked.client, stored.cohorts[0].shape[0], reducer, minimum)
        model, count, groups = stages.model(components, chosen)
    both = requests._Stored([stored.cohorts[0], model], [*stored.uploaded, model])
    fields = {
        "reducer": reducer,
        "minimum": minimum,
        "pcs": count or None,
        "groups": groups or None,
        "all_chromosomes": asked.all_chromosomes,
    }
    return requests._request(asked, both, **fields)


def _require_quota(client: Client, samples: int, reducer: Kind, minimum: float | None) -> None:
    """Refuses now what the service would only after all other jobs. A stored result needs no more room."""
    size, user = PcRelate(minimum, within=True).expected_bytes(samples, samples), client.me()
    if not user.quota_bytes or user.stored_bytes + size <= user.quota_bytes:
        return
    before = None
    while page := client.jobs(state="done", limit=1000, before=before):
        if any((job.info.reducer, job.info.shape[0]) == (reducer, samples) for job in page):
            return
        before = page[-1].id
    raise Refused(
        "no-room",
        f"PC-Relate's result takes about {size:,} bytes, and you already store {user.stored_bytes:,} of your "
        f"{user.quota_bytes:,}; {'keep only relatives with --min, ' * (minimum is None)}delete cohorts or "
        "jobs, or ask the operator for a larger quota",
    )


def _count_or_given(pcs: Pcs | None) -> int | GivenComponents | None:
    if isinstance(pcs, int | Integral) and not isinstance(pcs, bool):
        if not 0 <= int(pcs) <= MOST_COMPONENTS:
            raise Refused("bad-input", f"--pcs takes a number from 0 to {MOST_COMPONENTS}, and not {pcs}")
        return int(pcs)
    if isinstance(pcs, Scores):
        ids = pcs.labelled
        return GivenComponents(f"job {ids.job}", pcs.scores.astype(float), ids.row_samples, ids.row_families)
    if isinstance(pcs, str | os.PathLike):
        return GivenComponents.read(os.fspath(pcs))
    return None if pcs is None else GivenComponents.of_array(pcs)


@dataclass(frozen=True)
class _Stages:
    asked: AskedJob
    cohort: Cohort
    steps: list[Step] = field(default_factory=list)

    def model(
        self, components: int | GivenComponents | None, chosen: NameList | pca.Training | None
    ) -> tuple[Cohort, int, int]:
        """The stored model, and its numbers of components and of groups."""
        scores, origin = np.empty((self.cohort.shape[0], 0), np.float32), None
        if isinstance(components, GivenComponents):
            labels, with_calls = self.cohort.labels(), partial(pca.with_calls, self.cohort)
            scores = components.of_cohort(len(scores), labels.samples, labels.families, with_calls)
            origin, components = components.name, 0
        _require_samples(components or scores.shape[1], len(scores))
        rows = self._training(chosen, components)
        _require_samples(components or scores.shape[1], len(rows))
        if components is None:
            fitted = self._run_steps([], reducer="ancestry", groups=MOST_GROUPS, train=numbers.to_text(rows))
        else:
            if components:
                found = self._components(components, rows)
                scores, origin = np.nan_to_num(found.scores), found.outline.job
            self._record("pca" if components else "pcs", origin, len(scores), components=scores.shape[1])
            given = np.column_stack([np.isin(np.arange(len(scores)), rows), scores])
            with _deleted_afterwards(self._upload("components", self._in_rows(given))) as held:
                fields = {"pcs": scores.shape[1] or None, "groups": MOST_GROUPS}
                fitted = self._run_steps([held], reducer="regression", **fields)
        answer: Answer = fitted._answer
        count = int(fitted.scores.any(axis=0).sum())
        if components is None and count == fitted.shape[1]:
            self.asked.monitor.note(f"All of the first {count} components show ancestry. --pcs N takes more.")
        trained = int(np.count_nonzero(answer.by_sample[:, 0]))
        leverages = answer.by_sample[:, 0] * np.square(fitted.scores).sum(axis=1) / trained
        if len(few := np.flatnonzero(leverages > _HIGH_LEVERAGE)):
            self.asked.monitor.note(
                f"Too few training samples share the ancestry of these: {self._named(few)}. The components "
                "explain part of their own genotypes, so their kinships with relatives come out too low. "
                "A family that has become a component does the same. Compare those kinships with KING's."
            )
        self._record(fitted.outline.reducer, fitted.outline.job, trained, components=count)
        members, left_out = self._groups(answer, 1 + fitted.shape[1])
        by_sample = np.hstack([answer.by_sample[:, : 1 + count], members.T])
        parts = answer.by_marker.T[: 1 + count], left_out, self._in_rows(by_sample)
        return self._upload("ancestry", np.vstack(parts)), count, len(members)

    def _groups(self, answer: Answer, column: int) -> tuple[Vectors, Vectors]:
        """As terms of the model. Without missing calls the answer has no column for them."""
        groups = Groups(
            *(each[:, column:].sum(axis=1).astype(np.int32) for each in (answer.by_sample, answer.by_marker))
        )
        if len(rows := np.flatnonzero(groups.by_sample)):
            self.asked.monitor.note(
                f"Up to {np.count_nonzero(groups.by_marker):,} markers do not count for these samples, since "
                f"nearly all training samples of their ancestry lack them ({len(rows):,}): "
                f"{self._named(rows)}."
            )
        return groups.as_terms()

    def _components(self, count: int, rows: NDArray[np.integer]) -> Any:
        """The approximate job suits any size, and fails where missing calls would distort its answer."""
        fields = {"reducer": "pca", "pcs": count, "train": numbers.to_text(rows)}
        if len(rows) > MOST_SAMPLES and self.cohort.info.missing:
            job = self._submit([], self._of_steps, approx=True, **fields)
            try:
                return self._result(job)
            except JobFailed:
                if job.state == "cancelled":
                    raise
        return self._run_steps([], **fields)

    def _named(self, rows: NDArray[np.integer]) -> str:
        ids = self.cohort.labels().samples
        return some_of([ids[row] if ids else str(row) for row in rows.tolist()])

    def _without_inbred_duplicates(self, rows: NDArray[np.integer], *, given: bool) -> NDArray[np.integer]:
        """KING does not find them, and each pair would become a component that explains its kinship away."""
        found = np.intersect1d(inbred.inbred_rows(self.cohort._open("pairwise")), rows)
        if len(found) < 2:
            return rows
        if not given:
            self.asked.monitor.note(
                f"KING cannot find the relatives of {len(found):,} inbred samples: {self._named(found)}. "
                "Only their duplicates were kept out of the training set, so their families may pass for "
                "ancestry. --train names unrelated ones."
            )
        matrix = self._run([], self.asked.computing, reducer="grm", method="gcta", minimum=inbred.LEAST_ENTRY)
        rows = inbred.without_duplicates(rows, found, matrix._records())
        self._record("grm", matrix.outline.job, len(rows))
        return rows

    def _training(
        self, chosen: NameList | pca.Training | None, components: int | None
    ) -> NDArray[np.integer]:
        """Nearly all strangers train, or an ancestry that was typed on a small array would not be fitted.

        A sample needs the calls to show its duplicate. `pca` weighs all samples alike, so there it must show
        its first degree too, and its third unless it is of a small array.
        """
        for_components, shown = components != 0, FIRST_DEGREE if components else DUPLICATE
        if chosen is None:
            rows = self._without_relatives(np.arange(self.cohort.shape[0]), shown, given=False)
            return self._without_inbred_duplicates(rows, given=False) if for_components else rows
        given = pca._training_rows(self.cohort, chosen, self.asked.monitor)
        self._record("train", chosen.file if isinstance(chosen, NameList) else None, len(given))
        if not for_components:
            return given
        rows = self._without_inbred_duplicates(self._without_relatives(given, shown, given=True), given=True)
        if len(left_out := np.setdiff1d(given, rows)):
            self.asked.monitor.note(
                f"Samples of --train that did not train ({len(left_out):,}): {self._named(left_out)}. They "
                "have close relatives there, or too few calls, and either would pass for ancestry. With "
                "--pcs FILE, all of --train do."
            )
        return rows

    def _without_relatives(
        self, among: NDArray[np.integer], shown: float, *, given: bool
    ) -> NDArray[np.integer]:
        cutoff = _training_cutoff(self.cohort.shape[1], given=given)
        pairs = self._run([], self.asked.computing, reducer="kinship", minimum=cutoff)
        poor = [each.row for each in pairs.poorly_called(max(cutoff, shown))]
        if shown == FIRST_DEGREE:
            for degree in SECOND_DEGREE, THIRD_DEGREE:
                doubtful = [each.row for each in pairs.poorly_called(max(cutoff, degree))]
                rows = np.intersect1d(among, np.setdiff1d(doubtful, poor)).astype(np.int64)
                poor += self._of_no_array(rows, unless_covered=degree == THIRD_DEGREE)
        called = np.setdiff1d(among, poor)
        if given and 2 * len(called) <= len(among):  # the user means these samples, however few their calls
            called = among
        if not given and poor and len(called) < 2:
            raise Refused(
                "bad-input",
                f"KING cannot choose a training set, since {len(poor):,} samples have too few calls to "
                "show their relatives; name unrelated ones with --train, or drop markers with --geno",
            )
        rows = np.array(training_rows(pairs, cutoff, called), np.int64)
        if len(rows) < len(among) or not given:
            self._record("king", pairs.outline.job, self.cohort.shape[0])
            self._record("unrelated", cutoff, len(rows))
        return rows

    def _of_no_array(self, rows: NDArray[np.int64], *, unless_covered: bool) -> list[int]:
        """Those that share few markers with the others, as failed samples do. `pca` would fit that noise.

        With `unless_covered`, one stays if it is alone, or if the others have its markers once over.
        """
        if len(rows) < 2:
            return [] if unless_covered else list(rows.tolist())
        some = self.cohort._open("pairwise").take_samples(rows.tolist())
        others = np.maximum(len(rows) - 1 - some.count_codes()[:, MISSING], 0).astype(np.int64)
        [tally] = some.tally(others[None])
        shared, calls = others.sum() - tally[:, WEIGHED], some.markers - tally[:, MISSED]
        few = shared < _SHARED_ON_AN_ARRAY * (len(rows) - 1)
        return list(rows[few & (shared < calls) if unless_covered else few].tolist())

    @property
    def _of_steps(self) -> Computing:
        """A code that the user has named is meant for the pairs."""
        coded = self.asked.computing.scheme == "polynomial"
        return Computing(scheme="polynomial" if coded else "uncoded", reuse=self.asked.computing.reuse)

    def _run_steps(self, second: list[Cohort], **fields: object) -> Any:
        return self._run(second, self._of_steps, **fields)

    def _run(self, second: list[Cohort], computing: Computing, **fields: object) -> Any:
        return self._result(self._submit(second, computing, **fields))

    def _submit(self, second: list[Cohort], computing: Computing, **fields: object) -> Job[Any]:
        asked, stored = replace(self.asked, computing=computing), requests._Stored([self.cohort, *second], ())
        return requests._request(asked, stored, all_chromosomes=asked.all_chromosomes, **fields).submit()

    def _result(self, job: Job[Any]) -> Any:
        self.asked.monitor.follow(job)
        return job.result()

    def _record(self, step: str, value: float | str | None, samples: int, **counts: int) -> None:
        self.steps.append(Step(step, value, samples, self.cohort.shape[1], counts))

    def _in_rows(self, by_sample: Vectors) -> Vectors:
        return ancestry_model.in_rows(by_sample, self.cohort.shape[1])

    def _upload(self, what: str, rows: Vectors) -> Cohort:
        packed = pack(as_codes(rows))
        source = Source(
            name=what,
            samples=len(packed),
            markers=rows.shape[1],
            read=lambda lo, hi: packed[lo:hi],
            missing="pairwise",
            files=(what,),
            steps=tuple(self.steps),
            temporary=True,
            made_from=self.cohort.id,
        )
        return self.asked.client.upload(source)


def _training_cutoff(markers: int, *, given: bool) -> float:
    """It rises with few markers, so that nearly all strangers still train, and all of a `given` set.

    That keeps its third degrees too, since KING takes some admixed strangers for those.
    """
    chance = round(SCATTERS / math.sqrt(markers), 4)
    if given:
        return min(max(SECOND_DEGREE, round(1.5 * chance, 4)), _NEARLY_IDENTICAL)
    return min(max(THIRD_DEGREE, chance), FIRST_DEGREE)


def _require_samples(components: int, training: int) -> None:
    """With their mean, so many components would leave no residual."""
    if training < components + 2:
        fewer = "ask for fewer with --pcs, or " * bool(components)
        raise Refused(
            "bad-input",
            f"PC-Relate with {components} components needs at least {components + 2} unrelated training "
            f"samples, and there are {training}; {fewer}give more samples",
        )


@contextmanager
def _deleted_afterwards(cohort: Cohort) -> Iterator[Cohort]:
    try:
        yield cohort
    finally:
        with suppress(KinmulError):
            cohort.delete()
