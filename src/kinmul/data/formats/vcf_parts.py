"""Reads some parts of a VCF or BCF file, while other processes read the rest.

It refuses nothing. Whatever it is not sure of is an exception, upon which `isolated` hands the file to
`vcf`, whose verdict stands. So it need only never accept what `vcf` would refuse or read otherwise.
"""

import io
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager
from pathlib import Path

import cyvcf2
import numpy as np
from numpy.typing import NDArray

from kinmul.arithmetic.kernel import Packed
from kinmul.data.chunks import row_bytes
from kinmul.data.formats import vcf
from kinmul.data.formats.parts import READ_BYTES, Irregular, Parts
from kinmul.data.formats.vcf_records import ABSENT, Alleles, Binary, Text
from kinmul.data.labels import Marker
from kinmul.data.packing import MISSING, pack
from kinmul.data.panel import Flaw, PartEdge, Slab

BATCH_BYTES = 16 << 20  # of records that htslib gets at once. Each time, it parses the header again
_STEP_BYTES = 1 << 18  # that numpy decodes at once, few enough to stay in the cache


class PartReader:
    def __init__(self, path: Path, hard_calls: bool) -> None:
        self.samples = vcf.read(path, hard_calls).samples
        self._path, self._hard_calls = path, hard_calls
        self._parts = Parts(path, len(self.samples))
        with io.BufferedReader(self._parts.open(0)) as stream:
            binary = stream.peek(3).startswith(b"BCF")
            if binary and self._parts.plain_gzip:
                raise Irregular
            self._format = (Binary if binary else Text)(stream, len(self.samples))

    def read(self, first: int, step: int) -> Iterator[Slab | PartEdge]:
        """Every `step`th part from the `first` on."""
        for number in range(first, self._parts.count, step):
            yield from self._read_part(number)

    def _read_part(self, number: int) -> Iterator[Slab | PartEdge]:
        """A part has the records that begin after its first byte, up to the first byte of the next part."""
        part, header = self._parts.open(number), self._format.header
        with io.BufferedReader(part, READ_BYTES) as stream:
            skipped = self._format.skip_to_record(stream) if number else len(stream.read(len(header)))
            yield PartEdge(skipped)
            position, batch, batch_start = skipped, [], skipped
            while stream.peek(1) and position <= part.size:
                batch.append(self._format.read(stream))
                position += len(batch[-1])
                if position - batch_start > max(BATCH_BYTES, 8 * len(header)):
                    yield self._slab(batch)
                    batch, batch_start = [], position
        if batch:
            yield self._slab(batch)
        yield PartEdge(position - int(part.size), last=number == self._parts.count - 1)

    def _slab(self, records: list[bytes]) -> Slab:
        calls = np.empty((len(records), row_bytes(len(self.samples))), np.uint8)
        markers: dict[int, Marker] = {}
        flaws: dict[int, Flaw] = {}
        shortened = {row: short for row, each in enumerate(records) if (short := self._format.shorten(each))}
        largest = self._decode(records, list(shortened), calls)
        with _parsed(self._format.short_header, [shortened[row] for row in largest]) as parsed:
            for (row, allele), record in zip(largest.items(), parsed, strict=True):
                if len(record.ALT) > 1:
                    flaws[row] = "multi_allelic"
                elif allele > len(record.ALT) or record.FORMAT != ["GT"]:
                    continue
                markers[row] = vcf.marker_of(record)
        others = [row for row in range(len(records)) if row not in markers]
        done = 0
        for slab in self._by_htslib([records[row] for row in others]):
            rows, done = others[done : done + len(slab.markers)], done + len(slab.markers)
            calls[rows] = slab.calls
            markers.update(zip(rows, slab.markers, strict=True))
            flaws.update((rows[place], flaw) for place, flaw in slab.flaws.items())
        return Slab([markers[row] for row in range(len(records))], calls, flaws)

    def _decode(self, records: list[bytes], rows: list[int], calls: Packed) -> dict[int, int]:
        """Fills in the calls of those rows that are plain, and returns the largest allele in each of them."""
        width, largest = self._format.calls_bytes, dict[int, int]()
        step = max(1, _STEP_BYTES // width)
        for some in (rows[at : at + step] for at in range(0, len(rows), step)):
            data = bytearray().join(memoryview(records[row])[-width:] for row in some)
            alleles, plain = self._format.alleles(np.frombuffer(data, np.uint8).reshape(len(some), width))
            calls[some] = pack(_codes(alleles))
            most = alleles.view(np.int8).max(axis=1).tolist()  # ABSENT is negative as a signed byte
            largest.update((row, allele) for row, allele, good in zip(some, most, plain, strict=True) if good)
        return largest

    def _by_htslib(self, records: list[bytes]) -> Iterator[Slab]:
        for record in records:
            self._format.check(record)
        with _parsed(self._format.header, records) as parsed:
            counted = (record for _, record in zip(records, parsed, strict=True))
            yield from vcf.slabs_of(self._path, counted, len(self.samples), self._hard_calls)


def _codes(alleles: Alleles) -> NDArray[np.uint8]:
    """A half call is missing. The codes of a multi-allelic marker mean nothing."""
    pairs = alleles.view("<u2")
    first, second = pairs.astype(np.uint8), (pairs >> 8).astype(np.uint8)
    absent = (np.maximum(first, second) == ABSENT).view(np.uint8)
    return np.asarray(((first + second) | absent * MISSING) & 3, np.uint8)


@contextmanager
def _parsed(header: bytes, records: Sequence[bytes]) -> Iterator[Iterator[cyvcf2.Variant]]:
    """htslib reads only files. This one has no name, so nobody else can open it, and no crash leaves it."""
    if not records:
        yield iter(())
        return
    with tempfile.TemporaryFile() as file:
        file.writelines([header, *records])
        file.seek(0)
        with closing(cyvcf2.VCF(file.fileno())) as reader:
            yield reader
