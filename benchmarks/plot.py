"""Draws the README's plot from headline.toml, and prints the README's table.

It also draws the turnaround distributions of each folder of results named traffic*, under that name.
"""

import argparse
import math
import statistics
import tomllib
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import FuncFormatter, LogLocator, NullFormatter

from benchmarks import results
from benchmarks.results import Run
from benchmarks.workload import CLASSES

_ROOT = Path(__file__).parent.parent
_COLOURS = {"kinmul": "#0072b2", "split-both": "#009e73", "uncoded": "#e69f00", "dask": "#d55e00"}
_RIVAL_COLOUR = "#b0b0b0"
_STYLES = {"healthy": "--", "impaired": "-"}


@dataclass(frozen=True)
class Race:
    """One row of the README's table, and one panel of its plot."""

    title: str
    commit: str
    seconds: dict[str, list[float]]  # of every run, by contender


def headline_table(races: Sequence[Race]) -> str:
    """In Markdown. A cell has the median, and the worst run in brackets."""
    contenders = list(dict.fromkeys(name for race in races for name in race.seconds))
    contenders.sort(key=lambda name: name not in ("kinmul", "uncoded"))

    def cell(runs: list[float] | None) -> str:
        return f"{statistics.median(runs):.3g} ({max(runs):.3g})" if runs else ""

    rows = [
        ["seconds: median (worst)", *contenders, "commit"],
        ["---"] * (len(contenders) + 2),
        *(
            [race.title, *(cell(race.seconds.get(name)) for name in contenders), race.commit]
            for race in races
        ),
    ]
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)


def headline_picture(races: Sequence[Race]) -> Figure:
    """A bar for each contender's median, and a dot for each run. Races of like length share a scale."""
    heights = [len(race.seconds) for race in races]
    figure = Figure(figsize=(7.5, 0.27 * sum(heights) + 0.65 * len(races) + 0.3), layout="constrained")
    slowest = [max(map(max, race.seconds.values())) for race in races]
    panels = figure.subplots(len(races), height_ratios=heights, squeeze=False)[:, 0]
    for axes, race, own in zip(panels, races, slowest, strict=True):
        medians = [statistics.median(runs) for runs in race.seconds.values()]
        colours = [_COLOURS.get(name, _RIVAL_COLOUR) for name in race.seconds]
        axes.barh(list(race.seconds), medians, color=colours, alpha=0.55, height=0.75)
        for row, (runs, median) in enumerate(zip(race.seconds.values(), medians, strict=True)):
            axes.plot(runs, [row] * len(runs), "k.", markersize=4)
            axes.annotate(f"{median:.3g} s", (0, row), (4, -1), textcoords="offset points", va="center")
        axes.set_xlim(0, 1.03 * max(other for other in slowest if other < 3 * own))
        axes.set_ylim(len(race.seconds) - 0.5, -0.5)
        axes.set_title(race.title, loc="left", fontsize=10)
        axes.spines[["top", "right"]].set_visible(False)
    panels[-1].set_xlabel("seconds at 60,000 markers; bars are medians, and dots are single runs")
    return figure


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


def traffic_picture(runs: Sequence[Run]) -> Figure:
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
        runs = [results.load(file) for file in sorted(folder.glob("*.json"))]
        traffic_picture(runs).savefig(path, dpi=110)
        print(path)
    if (headline := options.results / "headline.toml").exists():
        races = [Race(**race) for race in tomllib.loads(headline.read_text(encoding="utf-8"))["race"]]
        headline_picture(races).savefig(path := options.out / "headline.png", dpi=110)
        print(path, headline_table(races), sep="\n\n")


if __name__ == "__main__":
    main()
