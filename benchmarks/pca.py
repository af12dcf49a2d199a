"""PCA of a stored cohort on a running cluster, until it is read: a line of JSON for each run.

The people are of three populations, so two components have structure and the others take most of the time.
The cohort is stored under a name and found again, so that one can upload with few workers and measure with
many. All runs must give the same bits, and some samples and markers are held against the eigenvalue equation.

For the second fastest leader, which the job waits for, `step_ms` has the mean time of a step: in its own
algebra (lead), from there until the last reply (wait), and until that is checked. Two steps run at once.
"""

import argparse
import time
from collections import Counter, defaultdict
from typing import Any

import numpy as np
from numpy.typing import NDArray

import kinmul
from benchmarks.many_machines import say
from kinmul.protocol import models

BLOCK = 16  # samples that are drawn together, of one population
COMPARED = 64  # blocks, and markers
CALLED = 253  # of 256 genotypes


class People:
    """Samples by markers, made on demand."""

    dtype = np.dtype(np.int8)

    def __init__(self, samples: int, markers: int, seed: int) -> None:
        self.shape, self._seed, random = (samples, markers), seed, np.random.default_rng(seed)
        own = (random.uniform(0.05, 0.95, markers) + random.uniform(-0.15, 0.15, (3, markers))).clip(
            0.01, 0.99
        )
        self._limits = np.rint(CALLED * np.stack([own * own, own * (2 - own)], 1)).astype(np.uint8)
        self._first_draws = random.integers(256, size=(samples + BLOCK, COMPARED), dtype=np.uint8)

    def __getitem__(self, index: slice | tuple[slice, slice]) -> NDArray[np.int8]:
        rows, columns = index if isinstance(index, tuple) else (index, slice(None))
        first, last, _ = rows.indices(self.shape[0])
        width = COMPARED if columns.indices(self.shape[1])[1] <= COMPARED else self.shape[1]
        blocks = [self._block(number, width) for number in range(first // BLOCK, -(-last // BLOCK))]
        return np.concatenate(blocks)[first % BLOCK :][: last - first, columns]

    def _block(self, number: int, width: int) -> NDArray[np.int8]:
        words = np.random.SFC64((self._seed, number)).random_raw(BLOCK * width // 8)
        draws, (both, one) = words.view(np.uint8).reshape(BLOCK, width), self._limits[number % 3, :, :width]
        draws[:, :COMPARED] = self._first_draws[number * BLOCK :][:BLOCK]
        return ((draws < both).view(np.int8) + (draws < one).view(np.int8)) | -(draws >= CALLED).view(np.int8)


def is_right(people: People, found: Any) -> bool:
    """The limit leaves room for the pairs' own numbers of markers, which exact components have."""

    def standardised(calls: NDArray[np.int8]) -> NDArray[np.float64]:
        p = found.frequencies[: calls.shape[1]]
        return (calls >= 0) * (calls - 2 * p) / np.sqrt(np.maximum(2 * p * (1 - p), 1e-30))

    rows = slice(top := np.random.default_rng().integers(people.shape[0] // 2), top + BLOCK * COMPARED)
    z, rates = standardised(calls := people[rows]), (calls >= 0).mean(axis=1, keepdims=True)
    own = np.square(z).mean(axis=1, keepdims=True) * (1 - 1 / rates) * found.scores[rows] / found.eigenvalues
    scores = (z @ found.loadings / people.shape[1] + own) / rates
    loadings = standardised(people[:, :COMPARED]).T @ found.scores / found.eigenvalues / rates.mean()
    pairs = (scores, found.scores[rows], 1e-3), (loadings, found.loadings[:COMPARED], 1e-2)
    return all(
        (np.linalg.norm(a - b, axis=0) < most * np.linalg.norm(b, axis=0)).all() for a, b, most in pairs
    )


def where_time_went(spans: list[models.Span]) -> dict[str, Any]:
    by_leader: defaultdict[str, defaultdict[str, list[models.Span]]] = defaultdict(lambda: defaultdict(list))
    for span in spans:
        if span.kind != "multiply":
            by_leader[span.worker][span.kind].append(span)
    ends = {name: (-len(own["check"]), own["lead"][-1].end_s) for name, own in by_leader.items()}
    own = by_leader[sorted(ends, key=ends.__getitem__)[1]]
    begun_at, checks = {span.stripe: span.end_s for span in own["lead"]}, own["check"][5:]
    took = {
        "lead": [each.end_s - each.start_s for each in own["lead"][5:]],
        "wait": [each.start_s - begun_at[each.stripe] for each in checks if each.stripe in begun_at],
        "check": [each.end_s - each.start_s for each in checks],
        "apart": np.diff(sorted(each.end_s for each in checks)),
    }
    return {
        "sketched_s": max(each.end_s for each in own["sketch"]),
        "first_steps_s": [round(each.end_s, 2) for each in own["check"][:5]],
        "last_step_s": checks[-1].end_s,
        "step_ms": {kind: round(1000 * np.mean(each), 1) for kind, each in took.items()},
        "wait_ms_p10_p50_p90_max": (1000 * np.quantile(took["wait"], [0.1, 0.5, 0.9, 1])).round().tolist(),
        "holders_spans": Counter(each.outcome for each in spans if each.kind == "multiply"),
    }


def measure(client: Any, people: People, cohort: Any, scheme: str, asked: argparse.Namespace) -> bytes:
    options = {"pcs": asked.pcs, "missing": "pairwise", "reuse": False, "scheme": scheme}
    options["approx"], began = not asked.exact, time.perf_counter()
    job = client.submit_request(models.Submission(a=cohort.id, reducer="pca", **options))
    try:
        scores, seconds = (found := job.result(asked.timeout)).scores, time.perf_counter() - began
        report, right = job.report(), is_right(people, found)
        plan = "{p}/{workers} x{teams}, {q} to a band".format(**report["plan"])
        cpu_s = {name: round(each, 1) for name, each in report["cpu_s"].items()}
        said = {
            "steps": report["steps_done"],
            "plan": plan,
            "cpu_s": cpu_s,
            **where_time_went(job.timeline()),
        }
        say(scheme=scheme, right=right, read=seconds, **said)
    except TimeoutError:
        say(scheme=scheme, timed_out_at_step=job.report()["steps_done"], **where_time_went(job.timeline()))
        return b""
    finally:
        if job.state not in models.ENDED:
            job.cancel()
        job.delete()
    if not right:
        raise SystemExit("the components are wrong")
    return scores.tobytes()


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.pca", description=__doc__)
    parser.add_argument("--samples", type=int, default=200_000)
    parser.add_argument("--markers", type=int, default=60_000)
    parser.add_argument("--pcs", type=int, default=10)
    parser.add_argument("--runs", type=int, default=2, help="the first is cold. With 0 it only uploads")
    parser.add_argument("--schemes", default="polynomial", help="in turn: polynomial,uncoded")
    parser.add_argument("--exact", action="store_true", help="counts every pair, and is not `--approx`")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--timeout", type=float, default=150, help="for each run")
    parser.add_argument("--keep", action="store_true", help="the cohort, for the next time")
    asked, client = parser.parse_args(), kinmul.connect()
    people, name = (
        People(asked.samples, asked.markers, asked.seed),
        "pca-{samples}-{markers}-{seed}".format(**vars(asked)),
    )
    try:
        cohort = client.cohort(name)
    except kinmul.Refused:
        began, cohort = time.perf_counter(), client.upload(people, name=name, missing="pairwise")
        say(upload=name, seconds=time.perf_counter() - began)
    try:
        schemes = asked.schemes.split(",") * asked.runs
        if len({measure(client, people, cohort, scheme, asked) for scheme in schemes} - {b""}) > 1:
            raise SystemExit("the components differ between runs")
    finally:
        if not asked.keep:
            cohort.delete()


if __name__ == "__main__":
    main()
