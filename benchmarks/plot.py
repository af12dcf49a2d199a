"""Draws turnaround distributions: each folder of results named traffic* becomes a picture of that name."""

import argparse
import math
from collections.abc import Sequence
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import FuncFormatter, LogLocator, NullFormatter

from benchmarks import results
from benchmarks.results import Run
from benchmarks.workload import CLASSES

_ROOT = Path(__file__).parent.parent
_COLOURS = {"kinmul": "#0072b2", "split-both": "#009e73", "uncoded": "#e69f00", "dask": "#d55e00"}
_STYLES = {"healthy": "--", "impaired": "-"}


def curve(axes: Axes, run: Run, size_class: str) -> None:
    """The share of jobs that took at least so long. One that never ended keeps the curve from falling."""
    times = sorted(run.turnarounds(size_class))
    if not times:
        return
    finite = [seconds for seconds in times if seconds < math.inf]
    lost = f", {len(times) - len(finite)} lost" if len(finite) < len(times) else ""
    axes.step(
        finite,
        [1 - rank / len(times) for rank in range(len(finite))],
        color=_COLOURS[run.system],
        linestyle=_STYLES.get(run.label, ":"),
        label=f"{run.system}, {run.label}: p99 {results.percentile(times, 0.99):.1f} s of {len(times)}{lost}",
    )


def picture(runs: Sequence[Run]) -> Figure:
    figure = Figure(figsize=(13, 4.2 + 0.17 * len(runs)), layout="constrained")
    for axes, size_class in zip(figure.subplots(1, len(CLASSES), sharey=True), CLASSES, strict=True):
        for run in runs:
            curve(axes, run, size_class)
        axes.set(xscale="log", yscale="log", title=f"{size_class} jobs", xlabel="turnaround, seconds")
        axes.xaxis.set(major_locator=LogLocator(subs=(1, 3)), minor_formatter=NullFormatter())
        axes.xaxis.set_major_formatter(FuncFormatter(lambda seconds, _: f"{seconds:g}"))
        axes.yaxis.set(major_formatter=lambda share, _: f"{share:.0%}", minor_formatter=NullFormatter())
        axes.axhline(0.01, color="grey", linewidth=0.8)
        axes.grid(alpha=0.25)
        axes.legend(loc="upper center", bbox_to_anchor=(0.5, -0.16), frameon=False, fontsize=9)
    figure.axes[0].set_ylabel("jobs that took at least this long")
    settings = runs[0].settings
    figure.suptitle(
        f"{runs[0].cores:g} cores, samples x {settings['scale']}, {settings['markers']:,} markers"
    )
    return figure


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.plot", description=__doc__)
    parser.add_argument("--results", type=Path, default=_ROOT / "benchmarks" / "results")
    parser.add_argument("--out", type=Path, default=_ROOT / "docs" / "images")
    options = parser.parse_args(argv)
    options.out.mkdir(parents=True, exist_ok=True)
    for folder in sorted({path.parent for path in options.results.glob("traffic*/*.json")}):
        path = options.out / f"{folder.name}.png"
        picture([results.load(file) for file in sorted(folder.glob("*.json"))]).savefig(path, dpi=110)
        print(path)


if __name__ == "__main__":
    main()
