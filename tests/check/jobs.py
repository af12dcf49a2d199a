"""Small jobs at real marker counts, carried out by the workers' own code inside one process.

Nothing here runs the start-up tests. `python -m tests.check.jobs NAME FOLDER` prints what became of each
tile as JSON, so that a test can run it on a copy of the source that has a bug.
"""

import asyncio
import json
import sys
from collections.abc import Sequence
from dataclasses import asdict, dataclass, replace
from functools import partial
from pathlib import Path

import msgspec
import numpy as np

import kinmul
from kinmul.analyses import storage, terms
from kinmul.analyses.above import ENTRY
from kinmul.analyses.grm import RELATIONSHIP
from kinmul.analyses.kinds import BY_KIND
from kinmul.analyses.kinship import PAIR
from kinmul.analyses.marker_lists import Described, Listed, Lists
from kinmul.analyses.sampling import Sampling
from kinmul.arithmetic import kernel
from kinmul.arithmetic.kernel import library
from kinmul.arithmetic.kernel.forms import Form
from kinmul.config import Node
from kinmul.data import chunks, packing
from kinmul.ops import configure
from kinmul.planning import planner
from kinmul.planning.plan import CohortFacts, Plan, Request
from kinmul.protocol.tasks import DECODED, Address, Audit, Check, Decode, Multiply, Source
from kinmul.worker import service
from kinmul.worker.resources.turns import Effort
from kinmul.worker.tasks import auditing, multiplying, tile_tasks
from kinmul.worker.tasks.context import JobContext
from tests import matrices
from tests.check.screens import Screen, counts_of

SAMPLES = 150, 210  # neither fills its last tile, nor its last input chunk
TILE = 96, 128
WORDS, THREE_WORDS, BYTES = (65521, 65519), (65521, 65519, 65479), (251, 241, 239)


@dataclass(frozen=True)
class Job:
    basis: str
    p: int
    q: int
    points: Sequence[int]  # those that reply
    primes: tuple[int, ...]
    markers: int = 60_003
    frequency: float = 0.45  # of the counted allele
    reducer: str = "table"
    missing: bool = False
    minimum: float | None = None
    copies: int = 0  # of one sample, at the start of each cohort. Every ninth sample is then one too
    twins: bool = False  # every 40th sample of each cohort is the same person
    outliers: int = 0  # samples of A, from its second, that lack four fifths of their calls
    form: Form | None = None  # for the kernel, where it would choose another for such small blocks
    spans: bool = False  # the plan splits the markers
    rate: float = 0  # at which a sampled screen draws common variants
    listed: bool = False  # its markers have frequencies, weights and three groups, each left out in turn


# Between them they reach every form of the kernel, and every branch of the encoder and the decoder.
JOBS = {
    "rare": Job("lagrange", 1, 2, range(2), WORDS, frequency=0.1, form=Form.LISTS),
    "common": Job("lagrange", 1, 2, range(2), WORDS, form=Form.QUADS),
    "turned": Job("grid", 2, 2, range(4), WORDS, frequency=0.9, form=Form.LISTS),
    "centred": Job("lagrange", 1, 2, range(2), WORDS, frequency=0.5, form=Form.LISTS),
    "long": Job("lagrange", 1, 2, range(2), WORDS, markers=200_001),
    "spares": Job("lagrange", 2, 2, range(2, 6), WORDS),
    "block by block": Job("lagrange", 2, 2, range(2, 6), WORDS, form=Form.QUADS),
    "bytes": Job("monomial", 4, 4, range(1, 17), BYTES, markers=40_002),
    "words": Job("monomial", 4, 4, range(1, 17), WORDS, markers=9001),
    "kinship": Job("lagrange", 1, 2, range(2), WORDS, markers=40_002, reducer="kinship"),
    "missing": Job("lagrange", 1, 2, range(2), WORDS, markers=9001, reducer="kinship", missing=True),
    "raw": Job("grid", 2, 2, range(4), WORDS),
    "raw missing": Job("grid", 2, 2, range(4), WORDS, markers=9001, reducer="kinship", missing=True),
    "parity": Job("grid", 2, 2, (0, 3, 4, 5), WORDS),
    "parity missing": Job("grid", 2, 2, (0, 3, 4, 5), WORDS, markers=9001, reducer="kinship", missing=True),
    "differences": Job("grid", 2, 2, (0, 3, 4, 5), WORDS, form=Form.DIFFERENCES),
    "bits": Job("grid", 2, 2, range(4), WORDS, frequency=0.5, form=Form.BITS),
    "bits parity": Job("grid", 2, 2, (0, 3, 4, 5), WORDS, markers=9001, frequency=0.5, form=Form.BITS),
    "amx": Job("grid", 2, 2, (0, 3, 4, 7), WORDS, markers=9001, form=Form.AMX),
    "small": Job("grid", 2, 2, (0, 3, 6, 7), WORDS, form=Form.SMALL),
    "grm": Job("grid", 2, 2, range(4), THREE_WORDS, markers=9001, frequency=0.3, reducer="grm", missing=True),
    "grm parity": Job("grid", 2, 2, (0, 3, 4, 5), THREE_WORDS, markers=9001, reducer="grm"),
    "grm screen": Job(
        "grid",
        2,
        2,
        (0, 3, 4, 5),
        THREE_WORDS,
        markers=9001,
        frequency=0.3,
        reducer="grm",
        missing=True,
        minimum=0.3,
        twins=True,
    ),
    "grm textbook": Job(
        "monomial", 2, 2, range(1, 5), THREE_WORDS, markers=9001, reducer="grm", missing=True
    ),
    "grm rare": Job("grid", 2, 2, (0, 3, 4, 5), THREE_WORDS, markers=33_001, frequency=0.01, reducer="grm"),
    "screen": Job("grid", 2, 2, range(4), WORDS, 9001, reducer="kinship", minimum=0.2, copies=1),
    "screen parity": Job(
        "grid", 2, 2, (0, 3, 4, 5), WORDS, 9001, reducer="kinship", missing=True, minimum=0.2, copies=1
    ),
    "crowded": Job(
        "grid", 2, 2, (0, 3, 4, 5), WORDS, 9001, reducer="kinship", missing=True, minimum=0.2, copies=140
    ),
    "crowded textbook": Job(
        "lagrange", 2, 2, range(2, 6), WORDS, 9001, reducer="kinship", minimum=0.2, copies=60
    ),
    "above": Job("grid", 2, 2, (0, 3, 4, 5), WORDS, 9001, reducer="above", minimum=9000, twins=True),
    "above most": Job("grid", 2, 2, (0, 3, 4, 5), WORDS, 9001, reducer="above", minimum=7200),
    "spans": Job("grid", 2, 2, (0, 3, 4, 5), WORDS, markers=140_001, spans=True),
    "long parity": Job("grid", 2, 2, (0, 1, 2, 7), WORDS, markers=200_001),
}
JOBS |= {
    "grm groups": replace(JOBS["grm parity"], missing=True, listed=True),
    "grm groups textbook": replace(JOBS["grm textbook"], listed=True),
    "sampled": replace(JOBS["screen"], minimum=0.3, rate=0.4),
    "sampled parity": replace(JOBS["screen parity"], minimum=0.3, rate=0.4, frequency=0.85),
    "sampled textbook": replace(JOBS["crowded textbook"], minimum=0.3, rate=0.4, copies=1),
    "sampled spans": replace(JOBS["screen parity"], markers=70_001, rate=0.1, spans=True),
    "sampled too few": replace(JOBS["screen parity"], rate=0.002),
    "sampled crowded": replace(JOBS["crowded"], rate=0.5),
    "sampled outliers": replace(JOBS["screen parity"], minimum=0.3, rate=0.4, outliers=6),
    "screen outliers": replace(JOBS["screen parity"], outliers=6),
    "sampled above": replace(JOBS["above"], minimum=10_500, rate=0.3),
    "sampled above most": replace(JOBS["above most"], rate=0.3),
}


@dataclass
class Tile:
    right: bool  # whether what its maker stored is what plain numpy computes
    check: str
    audit: str | None  # the status of an audit, if the check failed


class Store(dict):
    async def put(self, key, data):
        self[key] = data

    async def get_checked(self, key, digest):
        return self[key]


class Rig:
    """One worker that has every thread of one job."""

    def __init__(self, job: Job, folder: Path) -> None:
        self.job, self.folder = job, folder
        self.codes = [_draw(job, samples) for samples in SAMPLES]
        self.replies = tuple(Source(0, point, point) for point in job.points)
        self.made: dict[int, Source] = {}  # by tile
        self.store = Store()
        self._bytes: dict[str, bytes] = {}  # by digest, as read from the maker's disk

    async def start(self, *, keep_counts: bool = True) -> None:
        node = Node(name="worker", role="worker", host="127.0.0.1", port=1)
        config = configure.fresh([node, msgspec.structs.replace(node, name="store", role="store")])
        site = service.Site(node.name, "machine", "start", node.host, node.port, self.folder, cores=2)
        self.equipment = replace(service._equip(config, site), store=self.store)
        rounding = await self._round(keep_counts) if self.job.reducer == "grm" else None
        self.plan = _plan(
            self.job, *[await self._keep(codes) for codes in self.codes], rounding, self._sample()
        )
        self.context = JobContext(
            "job", 1, msgspec.json.encode(self.plan), self.equipment, _lists(self.job).pack()
        )
        self.context.roster = dict.fromkeys(
            range(self.plan.workers), Address(node.name, node.host, node.port)
        )

    async def make_tiles(self) -> dict[int, str]:
        """Their digests. A tile is decoded unless it is a reply."""
        for point in self.job.points:
            await multiplying.multiply(self.context, Multiply(point, 0, point), Effort(0))
        digests = {}
        for tile in range(4):
            if (point := self.plan.point_of(tile)) in self.job.points:
                source = Source(0, point, point)
            else:
                source = Source(0, 100 + tile, DECODED)
                await tile_tasks.decode(
                    self.context, Decode(source.task, 0, tile, self.replies, 1), Effort(0)
                )
            (piece,) = await self.equipment.held.wait_for(
                self.context.tag(0, tile, source.point, source.task)
            )
            self.made[tile], digests[tile] = source, piece.digest
            self._bytes[piece.digest] = await self.equipment.tiles.get("job", piece.digest)
        return digests

    async def check(self, tile: int) -> str:
        task = Check(200, 0, tile, self.made[tile], 1)
        return (await tile_tasks.verify(self.context, task, Effort(0)))["status"]

    async def audit(self, tile: int) -> str:
        source = self.made[tile]
        task = Audit(200, 0, tile, self.replies if source.point == DECODED else (source,), 1, source)
        return (await auditing.audit(self.context, task, Effort(0)))["status"]

    def is_right(self, tile: int, digest: str) -> bool:
        top, left = tile // 2 * TILE[0], tile % 2 * TILE[1]
        a, b = self.codes[0][top : top + TILE[0]], self.codes[1][left : left + TILE[1]]
        if self.job.reducer == "kinship":
            pairs = _pairs(a, b, top, left)
            if self.job.minimum:  # which only the copies reach
                pairs = pairs[pairs["ibs0"] == 0]
            return np.array_equal(storage.expand_records(self._stored(digest), PAIR), pairs)
        if self.job.reducer == "above":
            table = matrices.product(a, b)
            at = np.argwhere(table >= self.job.minimum)
            wanted = [(top + row, left + column, table[row, column]) for row, column in at]
            return bool(wanted) and storage.expand_records(self._stored(digest), ENTRY).tolist() == wanted
        padding = (0, TILE[0] - len(a)), (0, TILE[1] - len(b))
        if self.job.reducer == "grm" and self.job.minimum:
            values, markers = matrices.relationships(a, b, self.codes[0])
            at, found = (
                np.nonzero(values >= self.job.minimum),
                storage.expand_records(self._stored(digest), RELATIONSHIP),
            )
            same = np.array_equal(
                [found["column"] - top, found["row"] - left, found["markers"]], [*at, markers[at]]
            )
            return same and bool(
                np.abs(found["value"] - values[at]).max() <= self.plan.rounding.error + 1e-13
            )
        if self.job.listed:
            frequencies, weights, groups = _lists(self.job)
            layers = np.frombuffer(storage.expand(self._stored(digest))).reshape(3, 2, *TILE)
            wanted = [
                matrices.by_formula(a, b, frequencies=frequencies, weights=weights * (groups != each))
                for each in range(3)
            ]
            return bool(np.abs(layers[..., : len(a), : len(b)] - wanted).max() <= self.plan.rounding.error)
        if self.job.reducer == "grm":
            values = np.frombuffer(storage.expand(self._stored(digest))).reshape(-1, *TILE)[0]
            wanted = matrices.relationships(a, b, self.codes[0])[0]
            return bool(np.abs(values[: len(a), : len(b)] - wanted).max() <= self.plan.rounding.error + 1e-13)
        return np.array_equal(
            storage.expand_tile(self._stored(digest), TILE), np.pad(matrices.product(a, b), padding)
        )

    def verifies(self, digests: dict[int, str]) -> bool:
        """What `kinmul verify` says of the table that these tiles would make."""
        tiles = [storage.expand_tile(self._stored(digests[tile]), TILE) for tile in range(4)]
        np.save(self.folder / "table.npy", np.block([tiles[:2], tiles[2:]])[: SAMPLES[0], : SAMPLES[1]])
        try:
            kinmul.verify(self.folder / "table.npy", *self.codes)
        except kinmul.Corrupt:
            return False
        return True

    def _stored(self, digest: str) -> bytes:
        return self._bytes[digest] or storage.compress(np.zeros(1, np.uint32))  # empty tiles are not kept

    def _sample(self) -> Sampling | None:
        job = self.job
        if not job.rate:
            return None
        return Screen.of(job.reducer, job.minimum, counts_of(self.codes[1]), job.rate).table

    async def _round(self, keep_counts: bool) -> terms.Rounding:
        """B is standardised by A's frequencies, so that tiles are not symmetric and show more bugs."""
        counts = (self.codes[0][:, :, None] == np.arange(4)).sum(axis=0)
        data = terms.pack_counts(counts)
        if keep_counts:
            await self.equipment.inputs.keep(chunks.digest(data), data)
        return _reducer(self.job).rounding(counts, chunks.digest(data), _lists(self.job))

    async def _keep(self, codes: np.ndarray) -> CohortFacts:
        (samples, markers), step = codes.shape, chunks.chunk_rows(codes.shape[1])
        parts = [packing.pack(codes[top : top + step]).tobytes() for top in range(0, samples, step)]
        index = chunks.write_index(samples, markers, [chunks.digest(part) for part in parts])
        for data in (*parts, index):
            await self.equipment.inputs.keep(chunks.digest(data), data)
        facts = {"max_square_norm": 4 * markers, "missing": int((codes == 3).sum())}
        return CohortFacts(
            id=str(samples), digest=chunks.digest(index), samples=samples, markers=markers, **facts
        )


def _draw(job: Job, samples: int) -> np.ndarray:
    draws = np.frombuffer(np.random.default_rng(samples).bytes(samples * job.markers), np.uint8)
    shares = np.cumsum([(1 - job.frequency) ** 2, 2 * job.frequency * (1 - job.frequency)])
    codes = (draws >= int(256 * shares[0])).view(np.int8) + (draws >= int(256 * shares[1]))
    if job.copies:
        rows = codes.reshape(samples, job.markers)
        rows[: job.copies] = rows[::9] = np.random.default_rng(0).integers(0, 3, job.markers)
    if job.twins:
        codes.reshape(samples, -1)[::40] = np.random.default_rng(0).binomial(2, job.frequency, job.markers)
    if job.missing:
        codes[draws % 16 == 0] = 3
    if samples == SAMPLES[0]:
        codes.reshape(samples, -1)[1 : 1 + job.outliers, job.markers // 5 :] = 3
    return codes.reshape(samples, job.markers)


def _lists(job: Job) -> Lists:
    """The first group's markers come first, and the others' are mixed."""
    if not job.listed:
        return Lists()
    frequencies, weights, mixed = np.random.default_rng(0).random((3, job.markers))
    groups = np.where(np.arange(job.markers) < 1001, 0, 1 + (mixed < 0.3)).astype(np.uint8)
    return Lists(frequencies.round(2), weights * (weights > 0.1), groups)


def _reducer(job: Job):
    reducer = BY_KIND[job.reducer](job.minimum)
    if not job.listed:
        return reducer
    described = Described(*map(Listed, _lists(job).digests()), names=("a", "b", "c"), leave_out=True)
    return msgspec.structs.replace(reducer, lists=described)


def _plan(
    job: Job, a: CohortFacts, b: CohortFacts, rounding: terms.Rounding | None, sampling: Sampling | None
) -> Plan:
    reducer = _reducer(job)
    return Plan(
        a=a,
        b=b,
        products=planner.products_of(
            Request(a=a, b=b, reducer=reducer, rounding=rounding, sampling=sampling)
        ),
        sampling=sampling or msgspec.UNSET,
        rounding=rounding,
        reducer=reducer,
        scheme="polynomial",
        basis=job.basis,
        p=job.p,
        q=job.q,
        workers=job.points[-1] + 1,
        primes=job.primes,
        block_shape=TILE if job.basis == "grid" else (TILE[0] // job.p, TILE[1] // job.q),
        stripe_bands=(2, 2),
        splits_markers=job.spans,
    )


def _pairs(a: np.ndarray, b: np.ndarray, top: int, left: int) -> np.ndarray:
    pairs, product = np.empty((len(a), len(b)), PAIR), matrices.product
    pairs["row"], pairs["column"] = np.ogrid[top : top + len(a), left : left + len(b)]
    pairs["nsnp"], pairs["hethet"] = product(a < 3, b < 3), product(a == 1, b == 1)
    pairs["het1"], pairs["het2"] = product(a == 1, b < 3), product(a < 3, b == 1)
    pairs["ibs0"] = product(a == 0, b == 2) + product(a == 2, b == 0)
    return pairs.ravel()


async def _report(job: Job, folder: Path) -> dict:
    kernel.product = partial(kernel.product, prefer=job.form)
    if job.form is not Form.AMX:  # or that would take all these small tiles
        library.has_amx = lambda: False
    rig = Rig(job, folder)
    await rig.start()
    try:
        digests = await rig.make_tiles()
    except kinmul.KinmulError as error:
        return {"refused": str(error)}
    tiles = [
        Tile(rig.is_right(tile, digest), await rig.check(tile), None) for tile, digest in digests.items()
    ]
    if failed := [number for number, tile in enumerate(tiles) if tile.check != "done"]:
        tiles[failed[0]].audit = await rig.audit(failed[0])
    return {"tiles": list(map(asdict, tiles)), "verifies": job.reducer == "table" and rig.verifies(digests)}


if __name__ == "__main__":
    print(json.dumps(asyncio.run(_report(JOBS[sys.argv[1]], Path(sys.argv[2])))))
