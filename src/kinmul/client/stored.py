"""A finished job's chunks as they lie in the store, each checked against the manifest as it is read."""

from collections.abc import Callable, Iterator, Sequence
from typing import Any, TypeVar

from kinmul import wire
from kinmul.client.service import Service
from kinmul.client.transfer import DeclinedByAll, Progress, Transfer, in_parallel
from kinmul.errors import Corrupt

R = TypeVar("R")

READS = 3  # of a chunk that the service finds intact, before this reader gives up on it


class Stored:
    """What tables and lists of pairs have in common."""

    def __init__(self, service: Service, manifest: wire.Manifest) -> None:
        self._service = service
        self.manifest = manifest

    @property
    def shape(self) -> tuple[int, int]:
        """Samples of the first cohort, and of the second."""
        rows, columns = self.manifest.shape
        return (columns, rows) if self.manifest.transposed else (rows, columns)

    @property
    def row_samples(self) -> list[str] | None:
        """The first cohort's sample IDs, if its files had any."""
        return self.manifest.row_samples

    @property
    def column_samples(self) -> list[str] | None:
        return self.manifest.column_samples

    @property
    def provenance(self) -> dict[str, Any]:
        return self.manifest.provenance

    def each_chunk(
        self, numbers: Sequence[int], use: Callable[[int, bytes], R], progress: Progress | None = None
    ) -> Iterator[R]:
        """`use` of each chunk's number and checked bytes, computed on several threads and given in order."""
        transfer = self._transfer(numbers)
        return in_parallel(lambda number: use(number, self._read(transfer, number)), numbers, progress)

    def chunk(self, number: int) -> bytes:
        return self._read(self._transfer([number]), number)

    def _transfer(self, numbers: Sequence[int]) -> Transfer:
        return Transfer(self._service, f"/jobs/{self.manifest.job}/urls", numbers)

    def _read(self, transfer: Transfer, number: int) -> bytes:
        job = self.manifest.job
        for _ in range(READS):
            try:
                return transfer.get(number, self.manifest.chunks[number])
            except DeclinedByAll as fault:
                trouble = f"chunk {number} of job {job}'s table {fault}"
            report = wire.CorruptChunk(chunk=number)
            verdict = self._service.call(wire.Verdict, "POST", f"/jobs/{job}/corrupt", report, work_s=8)
            if verdict.outcome != "intact":
                raise Corrupt(f"{trouble}; {verdict.message}")
            # A repair by another version of the compressor gives the same entries under a new digest.
            self.manifest = fetch_manifest(self._service, job)
        raise Corrupt(f"{trouble}, though the service reads it intact; something on the way here spoils it")


def fetch_manifest(service: Service, job_id: str) -> wire.Manifest:
    return service.call(wire.Manifest, "GET", f"/jobs/{job_id}/manifest", work_s=1)
