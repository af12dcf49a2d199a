"""Seconds from a done job until its reader has a first block, or all of a sparse answer, for huge tables.

No machine here computes a million tiles in a minute. So a small job's plan and segments are exchanged in the
ledger for those of a huge one, with tiles that are drawn at random. All that is read is held against them.
"""

import argparse
import asyncio
import json
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import nullcontext
from functools import partial
from pathlib import Path
from typing import Any

import httpx
import msgspec
import numpy as np
from numpy.typing import NDArray

import kinmul
from benchmarks.service import folder, running
from kinmul.analyses import storage
from kinmul.analyses.kinship import PAIR
from kinmul.config import Config, load
from kinmul.data.chunks import digest
from kinmul.ledger.connect import short_connection
from kinmul.planning.plan import Plan
from kinmul.protocol import segments
from kinmul.store import keys
from kinmul.store.client import Store

MARKERS, PACK_SEGMENTS = 8, 2048
COLUMNS = "job_id, tile, following, index, digest, size_bytes, pack, start, good"


class Forger:
    def __init__(self, config: Config, options: argparse.Namespace) -> None:
        self._config, self._options, self._draw = config, options, np.random.default_rng()

    def dense(self, job: str, cohort: str) -> NDArray[np.int32]:
        """Returns the entries that all of its tiles have."""
        plan, side = self._enlarge(job, cohort), self._options.tile
        entries = self._draw.normal(70_000, 300, (side, side)).astype(np.int32)
        data = storage.compress_tile(entries)
        name = digest(data)
        runs = list(self._runs(plan))
        # Segments of one length have the same bytes, and so share an object.
        names = {count: digest(data * count) for count in set(map(len, runs))}
        rows = []
        for run in runs:
            index = segments.write_index([segments.MadeTile(tile, len(data), name, "") for tile in run])
            rows.append((job, run[0], run[1:], index, names[len(run)], len(run) * len(data), None, 0, True))
        self._store(job, rows, [data * count for count in names])
        return entries

    def sparse(self, job: str, cohort: str) -> NDArray[np.void]:
        """Returns its pairs, which lie anywhere."""
        plan = self._enlarge(job, cohort)
        places = np.sort(self._draw.integers(plan.a.samples, size=(self._options.pairs, 2)))
        places = np.unique(places[places[:, 0] < places[:, 1]], axis=0)
        pairs = np.zeros(len(places), PAIR)
        pairs["row"], pairs["column"] = places.T
        for name, mean in (
            ("nsnp", 59_000),
            ("hethet", 9000),
            ("ibs0", 900),
            ("het1", 20_000),
            ("het2", 20_000),
        ):
            pairs[name] = self._draw.poisson(mean, len(pairs))
        numbers = places // self._options.tile @ (plan.grid[1], 1)
        order = np.argsort(numbers, kind="stable")
        used, starts = np.unique(numbers[order], return_index=True)
        groups = zip(used.tolist(), np.split(pairs[order], starts[1:]), strict=True)
        tiles = {number: storage.compress(storage.lay_out(some)) for number, some in groups}
        runs, rows, packs = list(self._runs(plan)), [], []
        for first in range(0, len(runs), PACK_SEGMENTS):
            some = runs[first : first + PACK_SEGMENTS]
            stored = [b"".join(tiles.get(tile, b"") for tile in run) for run in some]
            packs.append(b"".join(stored))
            pack, start = digest(packs[-1]), 0
            for run, data in zip(some, stored, strict=True):
                made = [segments.MadeTile(n, len(tile := tiles.get(n, b"")), digest(tile), "") for n in run]
                name = digest(data or segments.EMPTY_TILE)
                rows.append(
                    (job, run[0], run[1:], segments.write_index(made), name, len(data), pack, start, True)
                )
                start += len(data)
        self._store(job, rows, packs)
        return pairs

    def _enlarge(self, job: str, cohort: str) -> Plan:
        with short_connection(self._config, 600) as ledger:
            [(stored, facts)] = ledger.execute(
                "SELECT plan, facts FROM jobs j, cohorts c WHERE j.id = %s AND c.id = %s", [job, cohort]
            )
            side = self._options.tile
            larger = stored | {"a": facts, "b": facts, "grain": [side, side], "symmetric": True}
            ledger.execute(
                "UPDATE jobs SET plan = %s, a = %s, b = %s WHERE id = %s",
                [json.dumps(larger), cohort, cohort, job],
            )
        return msgspec.convert(larger, Plan)

    def _runs(self, plan: Plan) -> Iterator[list[int]]:
        """As a point of a 2 x 2 code makes them: every other tile, down a column."""
        across, most = plan.grid[1], self._options.segment
        for column in range(across):
            for point in 0, 1:
                tiles = list(range(point * across + column, column * across + column + 1, 2 * across))
                yield from (tiles[start : start + most] for start in range(0, len(tiles), most))

    def _store(self, job: str, rows: Sequence[Sequence[Any]], objects: Sequence[bytes]) -> None:
        async def put() -> None:
            store = Store(self._config)
            for data in objects:
                await store.put(keys.table_tile(job, digest(data)), data)

        size = sum(row[5] for row in rows)
        with short_connection(self._config, 600) as ledger:
            ledger.execute("DELETE FROM segments WHERE job_id = %s", [job])
            with ledger.cursor().copy(f"COPY segments ({COLUMNS}) FROM STDIN") as copy:
                for row in rows:
                    copy.write_row(row)
            ledger.execute("UPDATE jobs SET table_bytes = %s WHERE id = %s", [size, job])
        asyncio.run(put())
        tiles = sum(1 + len(row[2]) for row in rows)
        print(f"  {tiles:,} tiles in {len(rows):,} segments, {size / 1e6:,.1f} MB")


def show(what: str, work: Callable[[], object], rounds: int) -> None:
    seconds = []
    for _ in range(rounds):
        began = time.monotonic()
        if work() is False:
            raise SystemExit(f"{what}: the answer is wrong")
        seconds.append(time.monotonic() - began)
    print(f"    {what}: {statistics.median(seconds):.3f} s, at worst {max(seconds):.3f}", flush=True)


def measure(directory: Path, options: argparse.Namespace, samples: int) -> None:
    cluster, draw = json.loads((directory / "cluster.json").read_text()), np.random.default_rng()
    client, forger = (
        kinmul.connect(cluster["url"], cluster["token"]),
        Forger(load(directory / "cluster.toml"), options),
    )
    with tempfile.TemporaryDirectory() as scratch:
        bed, ids = Path(scratch, "many.bed"), 10_000_000 + draw.choice(90_000_000, samples, replace=False)
        bed.with_suffix(".fam").write_text("".join(f"{each} {each} 0 0 0 -9\n" for each in ids.tolist()))
        bed.with_suffix(".bim").write_text("".join(f"1 m{m} 0 {m + 1} A G\n" for m in range(MARKERS)))
        bed.write_bytes(b"\x6c\x1b\x01" + b"\xe2" * (MARKERS * -(-samples // 4)))
        many, few = client.upload(bed), client.upload(draw.integers(3, size=(20, MARKERS)))
        dense, sparse = client.submit(few, reuse=False), client.kinship(few, reuse=False)
        dense.wait(archived=True), sparse.wait(archived=True)
        print(f"{samples:,} samples")
        pairs = forger.sparse(sparse.id, many.id)
        show("all pairs", lambda: sparse.result().read().tobytes() == pairs.tobytes(), options.rounds)
        show("to a .kin0", lambda: sparse.result().save(Path(scratch, "kin0")) == len(pairs), options.rounds)
        entries = forger.dense(dense.id, many.id)

        def block() -> bool:
            top, left = options.tile * np.sort(draw.choice(samples // options.tile, 2, replace=False))
            return np.array_equal(dense.result()[top : top + 64, left : left + 64], entries[:64, :64])

        show("a first block", block, options.rounds)
        show("the sample IDs", lambda: len(dense.result().row_samples or ()) == samples, options.rounds)
        get = partial(httpx.get, headers={"Authorization": f"Bearer {cluster['token']}"}, timeout=600)
        manifest = f"{cluster['url']}/v1/jobs/{dense.id}/manifest"
        show("the whole manifest by HTTP", lambda: get(manifest).is_success, min(3, options.rounds))
    if not options.keep:
        dense.delete(), sparse.delete(), many.delete()


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--samples", type=int, nargs="+", default=[200_000, 2_000_000])
    parser.add_argument("--tile", type=int, default=1024, help="samples on a side")
    parser.add_argument("--segment", type=int, default=64, help="tiles in one")
    parser.add_argument("--pairs", type=int, default=190_000)
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument(
        "--dir", type=Path, help="of a `kinmul up` that runs already, and holds nothing of value"
    )
    parser.add_argument("--keep", action="store_true", help="the jobs")
    options = parser.parse_args(argv)
    with folder(None, keep=False) as scratch:
        directory = options.dir or scratch
        with nullcontext() if options.dir else running(directory, "--workers", 3):
            for samples in options.samples:
                measure(directory, options, samples)


if __name__ == "__main__":
    main()
