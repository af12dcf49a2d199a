"""Data goes to stdout; progress and remarks go to stderr."""

import time
import warnings
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path
from typing import TypeVar

import typer

from kinmul.analyses import storage
from kinmul.cli.messages import confirm as confirm
from kinmul.cli.messages import print_json as print_json
from kinmul.cli.messages import printable
from kinmul.cli.messages import remark as remark
from kinmul.cli.progress import ProgressLine
from kinmul.client.cohorts.deriving import StoredSource
from kinmul.client.facts import duration
from kinmul.client.job import Job
from kinmul.client.requests import Monitor
from kinmul.client.tiles.stored import StoredResult
from kinmul.client.transport.transfer import Progress
from kinmul.data.cohorts.source import Source, changes
from kinmul.protocol import models

INTERRUPTED = 130
PACE_KNOWN_S = 3.0

T = TypeVar("T")


def print_id(answer: models.CohortInfo | models.JobInfo, json: bool) -> None:
    if json:
        print_json(answer)
    else:
        print(answer.id)


def print_facts(facts: Mapping[str, str]) -> None:
    print_rows([(f"{name}:", value) for name, value in facts.items()])


def print_list(
    items: list[T], heading: Sequence[str], row: Callable[[T], Sequence[object]], json: bool
) -> None:
    if json:
        print_json(items)
    else:
        print_rows([heading, *map(row, items)])


def print_rows(rows: Iterable[Sequence[object]]) -> None:
    """Plain aligned columns, never wrapped or cut, so that IDs can be copied and piped."""
    cells = [["-" if cell is None else printable(str(cell)) for cell in row] for row in rows]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    for row in cells:
        print("  ".join(cell.ljust(width) for cell, width in zip(row, widths, strict=True)).rstrip())


@contextmanager
def bar(doing: str) -> Iterator[Progress]:
    """Shows a progress bar, and yields the function that advances it."""
    with ProgressLine(doing) as line:
        began = time.monotonic()

        def advance(done: int, total: int) -> None:
            taken_s = time.monotonic() - began
            left_s = taken_s * (total - done) / done if done and taken_s > PACE_KNOWN_S else None
            line.update(done, total, f"{done}/{total}{_time_left(left_s)}")

        yield advance


def _time_left(seconds: float | None) -> str:
    if not seconds:
        return ""
    return f", about {duration(seconds) if seconds >= 10 else f'{max(1, round(seconds))} s'} left"


def spinner(doing: str) -> AbstractContextManager[object]:
    return ProgressLine(doing, stays=False)


class Terminal(Monitor):
    def reading(self) -> AbstractContextManager[object]:
        return spinner("reading")

    def uploading(self, *sources: Source) -> AbstractContextManager[Progress]:
        for source in sources:
            for line in () if source.temporary else changes(source):  # whose rows are no samples
                remark(line)
        doing = ("filter" if isinstance(source, StoredSource) else "upload" for source in sources)
        return bar(
            " and ".join(f"{verb} {Path(each.name).name}" for verb, each in zip(doing, sources, strict=True))
        )

    def follow(self, job: Job[StoredResult]) -> None:
        if_interrupted = (
            f"Stopped before PC-Relate was submitted. Job {job.id} only prepares it, and carries on. Run the "
            "same command again to go on from the stages that are done."
        )
        follow(job, if_interrupted=if_interrupted)

    def note(self, text: str) -> None:
        remark(f"Note: {text}")


@contextmanager
def showing_warnings() -> Iterator[None]:
    """Prints the client's warnings as notes at the end, where they break into no progress bar."""
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always", UserWarning)
        yield
    for each in caught:
        Terminal().note(str(each.message))


def follow(job: Job[StoredResult], *, archived: bool = False, if_interrupted: str = "") -> None:
    """Shows the job until it is done. Ctrl-C leaves it running."""
    with following(job, archived=archived, if_interrupted=if_interrupted) as show:
        # Only `result` returns during a repair that a reader need not wait for.
        wait = job.result if job.info.repairing else job.wait
        wait(archived=archived, watch=show)


@contextmanager
def following(
    job: Job[StoredResult], *, archived: bool = False, if_interrupted: str = ""
) -> Iterator[Callable[[models.JobInfo], None]]:
    """Shows the job's line, and yields the function that updates it."""
    try:
        with ProgressLine(f"job {job.id}") as line:
            storage.blosc()

            def show(info: models.JobInfo) -> None:
                done, note = info.stripes_done, f"{info.stripes_done}/{info.stripes} stripes"
                if info.steps_done:
                    note = f"step {info.steps_done + 1}"
                if info.state != "running":
                    note = "reused" if info.reused else info.state
                if info.state == "done" and archived:
                    note += f", {info.tiles.archived}/{info.tiles.total} tiles archived"
                note += _time_left(info.seconds_left)
                if info.waiting_for:
                    note += f", waiting for {info.waiting_for}"
                elif info.slow_because and info.state == "running":
                    note += f"; slow because {info.slow_because}"
                line.update(done, info.stripes, note)

            yield show
    except KeyboardInterrupt:
        remark(
            if_interrupted
            or f"Detached; job {job.id} carries on. See `kinmul status {job.id}`, "
            f"`kinmul fetch {job.id} --out FILE` or `kinmul cancel {job.id}`."
        )
        raise typer.Exit(INTERRUPTED) from None
