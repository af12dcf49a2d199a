"""Reads a finished job's tiles through the gateways, and checks each against its hash in the manifest."""

import base64
import contextlib
import math
from collections.abc import Callable, Iterator, Sequence
from typing import TypeVar, cast

import msgspec
import numpy as np

from kinmul.client.records import Provenance
from kinmul.client.transport.service import FAULTY_COORDINATOR, ServiceConnection
from kinmul.client.transport.transfer import Progress, Transfer, Unreadable, in_parallel, intact
from kinmul.data.labels import refuse_control_characters
from kinmul.errors import Corrupt, Unavailable
from kinmul.protocol import label_digests, models
from kinmul.protocol.segments import BUNDLE_TILES, EMPTY_TILE, EMPTY_TILE_DIGEST, Bundled

R = TypeVar("R")

BUNDLE_S = 4  # that a healthy service may take over a bundle of tiles
LOOK_S = 2.0
READS = 3  # tries at a tile that arrives damaged although the service finds it intact


class Described:
    """What a result's manifest says of it."""

    def __init__(self, manifest: models.Manifest) -> None:
        self.manifest = manifest

    @property
    def shape(self) -> tuple[int, int]:
        """The numbers of samples in the first cohort and in the second."""
        rows, columns = self.manifest.shape
        return (columns, rows) if self.manifest.transposed else (rows, columns)

    @property
    def row_samples(self) -> list[str] | None:
        """The first cohort's sample IDs, if its files had any."""
        return self.manifest.row_samples

    @property
    def column_samples(self) -> list[str] | None:
        """The second cohort's sample IDs, if its files had any."""
        return self.manifest.column_samples

    @property
    def provenance(self) -> Provenance:
        """A dict of how the result was made. Its `methods` is a paragraph for a paper."""
        return cast(Provenance, self.manifest.provenance)

    def identities(self) -> tuple[dict[str, list[str]], dict[str, list[str]]]:
        """FID1 and IID1 of each row, and FID2 and IID2 of each column, without FIDs if neither side has any.

        Samples without IDs go by their row numbers, from 0. PLINK writes 0 for no family.
        """
        manifest = self.manifest

        def side(number: int, samples: list[str] | None, families: list[str] | None) -> dict[str, list[str]]:
            refuse_control_characters(samples, families)  # which earlier versions stored
            count = self.shape[number - 1]
            ids = {f"IID{number}": samples or [str(row) for row in range(count)]}
            if manifest.row_families or manifest.column_families:
                return {f"FID{number}": families or ["0"] * count, **ids}
            return ids

        return (
            side(1, manifest.row_samples, manifest.row_families),
            side(2, manifest.column_samples, manifest.column_families),
        )

    def id_columns(self) -> tuple[str, list[str], list[str]]:
        """The same as tab-separated text: the headings, and the fields of each row and of each column."""
        first, second = self.identities()
        rows, columns = (
            ["\t".join(ids) for ids in zip(*side.values(), strict=True)] for side in (first, second)
        )
        return "\t".join([*first, *second]), rows, columns


class StoredResult(Described):
    """What tables, lists of pairs and relationship matrices have in common."""

    def __init__(self, service: ServiceConnection, manifest: models.Manifest) -> None:
        super().__init__(manifest)
        self._service = service

    def each_tile(
        self, numbers: Sequence[int], use: Callable[[int, bytes], R], progress: Progress | None = None
    ) -> Iterator[R]:
        """Reads tiles as they are stored, and yields what `use` returns for each, in order.

        Args:
            numbers: The tiles to read.
            use: Is called on several threads with a tile's number and its checked bytes.
            progress: Is called with the number of tiles read, and their total.
        """
        if self.manifest.minimum is not None:
            return self._each_small_tile(numbers, use, progress)
        return self._each_by_url(numbers, use, progress)

    def _each_small_tile(
        self, numbers: Sequence[int], use: Callable[[int, bytes], R], progress: Progress | None
    ) -> Iterator[R]:
        """A sparse answer's tiles come in bundles. One that is large or damaged is fetched like any other."""
        bundles, chunks = (
            Transfer(self._service, f"/jobs/{self.manifest.job}/bundle-urls"),
            self.manifest.chunks,
        )
        held: dict[int, bytes] = {}  # a segment may bring tiles of later batches too
        for start in range(0, len(numbers), BUNDLE_TILES):
            batch = numbers[start : start + BUNDLE_TILES]
            held |= {number: EMPTY_TILE for number in batch if self._digest(number) == EMPTY_TILE_DIGEST}
            before = None
            while (lacking := [number for number in batch if number not in held]) and lacking != before:
                before, segments = lacking, _decode_bundle(bundles.post(msgspec.msgpack.encode(lacking)))
                tiles = (each for segment in segments for each in segment.tiles())
                held |= {number: data for number, data in tiles if intact(data, chunks.get(number, ""))}
            others = self._each_by_url(lacking, use)
            for done, number in enumerate(batch, start + 1):
                result = use(number, held[number]) if number in held else next(others)
                if progress:
                    progress(done, len(numbers))
                yield result
            for number in batch:
                held.pop(number, None)

    def _digest(self, number: int) -> str:
        return self.manifest.chunks.get(number, EMPTY_TILE_DIGEST)

    def _bundled(self, route: str, asked: models.BundleRequest) -> dict[int, bytes]:
        """Those of the tiles for which the service has an answer of its own."""
        path, answers = f"/jobs/{self.manifest.job}/{route}", dict[int, str | None]()
        while waiting := [number for number in asked.chunks if number not in answers]:
            again = asked.model_copy(update={"chunks": waiting})
            answers |= self._service.call(models.Bundle, "POST", path, again, work_s=BUNDLE_S).chunks
        return {number: base64.b64decode(text) for number, text in answers.items() if text}

    def _each_by_url(
        self, numbers: Sequence[int], use: Callable[[int, bytes], R], progress: Progress | None = None
    ) -> Iterator[R]:
        transfer = self._transfer(numbers)
        return in_parallel(lambda number: use(number, self._read(transfer, number)), numbers, progress)

    def tile(self, number: int) -> bytes:
        """One tile's stored bytes, checked against their hash."""
        return self._read(self._transfer([number]), number)

    def _transfer(self, numbers: Sequence[int]) -> Transfer:
        return Transfer(self._service, f"/jobs/{self.manifest.job}/urls", numbers)

    def _get(self, transfer: Transfer, number: int) -> bytes:
        """Goes on past the timeout only while the service says that it is computing lost tiles again."""
        was_repairing = False
        while True:
            try:
                return transfer.get(number, self._digest(number))
            except Unavailable:
                is_repairing = self._is_being_repaired()
                if not (is_repairing or was_repairing):
                    raise
                was_repairing = is_repairing

    def _is_being_repaired(self) -> bool:
        with contextlib.suppress(Unavailable):
            job = self._service.call(models.JobInfo, "GET", f"/jobs/{self.manifest.job}", timeout_s=LOOK_S)
            return job.repairing and not job.waiting_for
        return False

    def _read(self, transfer: Transfer, number: int) -> bytes:
        job = self.manifest.job
        for _ in range(READS):
            try:
                return self._get(transfer, number)
            except Unreadable as fault:
                trouble = f"tile {number} of job {job}'s table {fault}"
            report = models.CorruptChunk(chunk=number)
            verdict = self._service.call(models.Verdict, "POST", f"/jobs/{job}/corrupt", report, work_s=8)
            if verdict.outcome != "intact":
                raise Corrupt(f"{trouble}; {verdict.message}")
            # A repair by another version of the compressor gives the same entries under a new digest.
            self.manifest = fetch_manifest(self._service, job)
        raise Corrupt(f"{trouble}, though the service reads it intact; a proxy or link may damage it")


def _decode_bundle(data: bytes) -> list[Bundled]:
    """A bundle that arrives damaged brings nothing, and its tiles are then fetched one by one."""
    try:
        return msgspec.msgpack.decode(data, type=list[Bundled])
    except msgspec.DecodeError:
        return []


def fetch_manifest(service: ServiceConnection, job_id: str, timeout_s: float = math.inf) -> models.Manifest:
    path, query = f"/jobs/{job_id}/manifest", {"compact": True, "omit_empty": True}
    for _ in range(READS):
        manifest = service.call(
            models.Manifest, "GET", path, query=query, work_s=1, timeout_s=timeout_s
        ).expanded()
        if not (fault := _fault_of(manifest)):
            return manifest
    raise Corrupt(f"the manifest of job {job_id} {fault}; {FAULTY_COORDINATOR}")


def _fault_of(manifest: models.Manifest) -> str | None:
    """One coordinator has put it together, from parts that the ledger keeps apart."""
    for samples, families, digest in (
        (manifest.row_samples, manifest.row_families, manifest.row_digest),
        (manifest.column_samples, manifest.column_families, manifest.column_digest),
    ):
        if digest and label_digests.of_ids(samples, families) != digest:
            return "has other sample IDs than were uploaded"
    inputs = cast(Provenance, manifest.provenance)["inputs"][:: -1 if manifest.transposed else 1]
    if [(each["samples"], each["markers"]) for each in inputs] != [
        (n, manifest.markers) for n in manifest.shape
    ]:
        return "has another shape than its cohorts"
    plan = cast(dict[str, dict[str, str]], manifest.provenance["plan"])
    if [each["digest"] for each in inputs] != [plan[side]["digest"] for side in "ab"]:
        return "does not have its cohorts in the order of its table"
    down, across = (-(-size // step) for size, step in zip(manifest.shape, manifest.chunk_shape, strict=True))
    count = down * (down + 1) // 2 if manifest.symmetric else down * across
    rows, columns = np.divmod(np.fromiter(manifest.chunks, np.int64), across)
    placed = ((rows >= 0) & (rows < down) & (columns >= rows * manifest.symmetric)).all()
    if manifest.empty_chunks and manifest.minimum is None and manifest.reducer != "kinship":
        return "calls tiles of a dense table empty"
    if manifest.grid != (down, across) or not placed or len(rows) + manifest.empty_chunks != count:
        return "does not list the tiles of its table"
    return None
