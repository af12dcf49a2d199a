"""One researcher's job, from its upload until its answer is read, in a process that does nothing else."""

import contextlib
import json
import random
import tempfile
import time
from collections.abc import Mapping
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

import numpy as np
from msgspec.structs import asdict
from numpy.typing import NDArray

import kinmul
from benchmarks import cohorts
from benchmarks.cohorts import Cohort, Population
from benchmarks.results import Outcome
from kinmul.client.connection import Client
from kinmul.client.job import Job
from kinmul.client.transport.transfer import Progress
from kinmul.data.chunks import row_bytes
from kinmul.data.cohorts.source import Source
from kinmul.data.packing import pack
from kinmul.protocol.models import Submission

BLOCK = 64  # rows and columns that are read of a dense table that is not saved whole

PackedFounders = list[tuple[slice, NDArray[np.uint8]]]  # for each chromosome, its bytes of a packed row
_founders: PackedFounders = []


@dataclass(frozen=True)
class Side:
    cohort: Cohort
    name: str  # in the service
    is_new: bool = False  # this job uploads it


@dataclass(frozen=True)
class Order:
    url: str
    token: str
    due: float  # Unix time
    a: Side
    b: Side
    minimum: int | None  # asks for a sparse answer
    options: Mapping[str, Any]
    timeout_s: float
    archived: bool = False  # also wait for that, after reading
    record: Path | None = None  # gets the job's report, and its timeline if it was slow
    slow: float = 0  # times its forecast
    folder: Path | None = None  # gets the whole answer. Without it, one block of a dense table is read


@dataclass(frozen=True)
class Read:
    entries: NDArray
    block: tuple[slice, slice] | None  # None for all of a sparse answer


Answer = Read | cohorts.Weighed  # the latter stands for a whole dense table


def pack_founders(population: Population) -> PackedFounders:
    genotypes, packed = cohorts.founders(population), []
    for chromosome in population.chromosomes:
        alone = np.zeros_like(genotypes)
        alone[:, chromosome] = genotypes[:, chromosome]
        place = slice(chromosome.start // 4, row_bytes(chromosome.stop))
        packed.append((place, pack(alone)[:, place].copy()))
    return packed


def start(founders: PackedFounders) -> None:
    _founders[:] = founders


def upload(client: Client, side: Side, *, shared: bool = False, progress: Progress | None = None) -> int:
    """Returns the packed bytes. Making them is a copy, which takes about as long as reading a cached file."""
    samples, markers = side.cohort.shape

    def read(low: int, high: int) -> NDArray[np.uint8]:
        rows = np.zeros((high - low, row_bytes(markers)), np.uint8)
        for parents, (place, founders) in zip(side.cohort.ancestry[:, low:high], _founders, strict=True):
            rows[:, place] |= founders.take(parents, axis=0)
        return rows

    client.upload(
        Source(name=side.name, samples=samples, markers=markers, read=read),
        side.name,
        shared,
        progress=progress,
    )
    return samples * row_bytes(markers)


def stock(url: str, token: str, side: Side) -> int:
    """Uploads a cohort for everybody, unless an earlier run has. Returns the bytes sent."""
    with kinmul.connect(url, token) as client:
        try:
            client.cohort(side.name)
        except kinmul.Refused:
            return upload(client, side, shared=True)
    return 0


def await_cohort(client: Client, name: str, deadline: float) -> str:
    """The ID of a cohort that another process may still be uploading."""
    while True:
        try:
            return client.cohort(name).id
        except kinmul.Refused:
            if time.time() > deadline:
                raise
            time.sleep(0.1)


def run(order: Order, outcome: Outcome) -> tuple[Outcome, Answer | None]:
    """Is called shortly before the job is due. Every job has a new client, as a script would."""
    with kinmul.connect(order.url, order.token) as client:
        time.sleep(max(0.0, order.due - time.time()))
        outcome.late_s, job = _since(order), None
        try:
            job = _submit(client, order, outcome)
            outcome.accepted_s, outcome.id = _since(order), job.id
            result: Any = job.result(order.timeout_s)
            outcome.done_s = _since(order)
            answer = _save(result, order, outcome) if order.folder else _read(result, order, outcome)
            if order.archived:
                job.wait(order.timeout_s, archived=True)
                outcome.archived_s = _since(order)
            return outcome, answer
        except Exception as error:
            outcome.verdict = f"{type(error).__name__}: {error}"
            return outcome, None
        finally:
            if job:
                with contextlib.suppress(kinmul.KinmulError):
                    _record(job, order, outcome)
                with contextlib.suppress(kinmul.KinmulError):
                    job.delete()


def _since(order: Order) -> float:
    return round(time.time() - order.due, 3)


def _submit(client: Client, order: Order, outcome: Outcome) -> Job:
    def note_chunk(*_: int) -> None:
        outcome.chunks_s = (*outcome.chunks_s[:1], _since(order))

    for side in {order.a, order.b}:
        if side.is_new:
            outcome.upload_bytes += upload(client, side, progress=note_chunk)
            outcome.upload_s = _since(order)
    sparse = {} if order.minimum is None else {"reducer": "above", "minimum": order.minimum}
    request = Submission(a=order.a.name, b=order.b.name, reuse=False, **sparse, **order.options)
    try:
        return client.submit_request(request)
    except kinmul.Refused as refusal:
        if refusal.reason != "not-found":
            raise
    for side in order.a, order.b:  # this researcher's earlier job is still uploading it
        await_cohort(client, side.name, order.due + order.timeout_s)
    outcome.upload_s = _since(order)
    return client.submit_request(request)


def _save(result: Any, order: Order, outcome: Outcome) -> Answer:
    """Stops the clock once the whole answer is on the disk. The file is deleted before this returns."""
    is_sparse = order.minimum is not None
    with tempfile.TemporaryDirectory(dir=order.folder) as folder:
        result.save(path := Path(folder, "pairs.tsv" if is_sparse else "table.npy"))
        outcome.turnaround_s = _since(order)
        return Read(result.read(), None) if is_sparse else cohorts.weigh(np.load(path, "r"))


def _read(result: Any, order: Order, outcome: Outcome) -> Read:
    """Stops the clock once all of a sparse answer, or a random block of a dense one, is in memory."""
    rows, columns = (slice(at := random.randrange(max(1, n - BLOCK)), at + BLOCK) for n in result.shape)
    read = (
        Read(result[rows, columns], (rows, columns)) if order.minimum is None else Read(result.read(), None)
    )
    outcome.turnaround_s = _since(order)
    return read


def _record(job: Job, order: Order, outcome: Outcome) -> None:
    report = job.info.model_dump(mode="json")
    outcome.plan = "{scheme} {p}x{q}/{workers} x{teams} {grain} {primes}".format(**report["plan"])
    outcome.cpu_s = round(sum((report["cpu_s"] or {}).values()), 2)
    outcome.forecast_s = round(report["forecast_s"] or 0, 3)
    if report["started_at"] and report["ended_at"]:
        times = (report[f"{each}_at"] for each in ("accepted", "started", "ended"))
        accepted, started, ended = (datetime.fromisoformat(each).timestamp() for each in times)
        outcome.queued_s, outcome.running_s = round(started - accepted, 3), round(ended - started, 3)
    if order.record:
        # A timeline costs the coordinator some time, so only the jobs that need explaining ask for theirs.
        was_slow = not outcome.running_s or outcome.running_s > order.slow * outcome.forecast_s
        timeline = [span.model_dump() for span in job.timeline()] if was_slow else None
        times = {name: value for name, value in asdict(outcome).items() if name.endswith("_s")}
        order.record.write_text(
            json.dumps({"due": order.due, **times, "report": report, "timeline": timeline})
        )
