"""Data goes to stdout; progress and remarks go to stderr."""

import sys
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, contextmanager

import rich.progress
import typer
from pydantic_core import to_json
from rich.console import Console

from kinmul import wire
from kinmul.client.job import Job
from kinmul.client.transfer import Progress

INTERRUPTED = 130

_console = Console(stderr=True)


def remark(text: str) -> None:
    print(text, file=sys.stderr)


def print_json(answer: object) -> None:
    print(to_json(answer, indent=2).decode())


def confirm(text: str, answer: object, json: bool) -> None:
    """The end of a command that has no data to give."""
    remark(text)
    if json:
        print_json(answer)


def print_facts(facts: Mapping[str, str]) -> None:
    print_rows([(f"{name}:", value) for name, value in facts.items()])


def print_rows(rows: Iterable[Sequence[object]]) -> None:
    """Plain aligned columns, never wrapped or cut, so that IDs can be copied and piped."""
    cells = [["-" if cell is None else _printable(str(cell)) for cell in row] for row in rows]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    for row in cells:
        print("  ".join(cell.ljust(width) for cell, width in zip(row, widths, strict=True)).rstrip())


@contextmanager
def bar(doing: str) -> Iterator[Progress]:
    """A bar that counts chunks."""
    with _bars() as bars:
        task = bars.add_task(doing, total=None, note="")
        yield lambda done, total: bars.update(
            task, completed=done, total=total, note=f"{done}/{total} chunks"
        )


def spinner(doing: str) -> AbstractContextManager:
    return _console.status(doing)


def follow(job: Job) -> None:
    """Shows the job until it is done. Ctrl-C leaves it running."""
    try:
        with _bars() as bars:
            task = bars.add_task(f"job {job.id}", total=None, note="")

            def show(info: wire.JobInfo) -> None:
                done, note = info.stripes_done, f"{info.stripes_done}/{info.stripes} stripes"
                if info.state != "running":
                    note = "reused" if info.reused else info.state
                if info.waiting_for:
                    note += f", waiting for {info.waiting_for}"
                bars.update(task, completed=done, total=info.stripes, note=note)

            job.wait(watch=show)
    except KeyboardInterrupt:
        remark(
            f"Detached; job {job.id} carries on. See `kinmul status {job.id}`, "
            f"`kinmul fetch {job.id} --out FILE` or `kinmul cancel {job.id}`."
        )
        raise typer.Exit(INTERRUPTED) from None


def _bars() -> rich.progress.Progress:
    return rich.progress.Progress(
        rich.progress.TextColumn("{task.description}", markup=False),
        rich.progress.BarColumn(bar_width=24),
        rich.progress.TimeElapsedColumn(),
        rich.progress.TextColumn("{task.fields[note]}", markup=False),
        console=_console,
        redirect_stdout=False,
    )


def _printable(text: str) -> str:
    """Names come from other users, and must not steer the terminal."""
    return "".join(letter if letter.isprintable() else " " for letter in text)
