"""VCF Zarr, as bio2zarr and sgkit write it."""

import math
import struct
from collections.abc import Generator
from itertools import product
from pathlib import Path
from typing import Any

import numpy as np
import zarr
from numpy.typing import NDArray

from kinmul.arithmetic.kernel import Packed
from kinmul.data.calls import (
    NO_COPY,
    UNUSUAL,
    from_alleles,
    from_dosages,
    from_pairs,
    with_whole_variants,
    without_unknown_phases,
)
from kinmul.data.chunks import row_bytes
from kinmul.data.labels import UNKNOWN_ALLELE, Marker
from kinmul.data.packing import pack
from kinmul.data.panel import Flaw, Panel, Slab, bad_file
from kinmul.data.threads import in_order, threads_for

_SLAB_BYTES = 64 << 20  # generous, since a chunk that is taller than a slab is expanded once for each
_SHARE = 2  # times the usual memory, since its chunks are large and its process does nothing else
_FETCH_CALLS = 1 << 23
_NEEDED = ("call_genotype", "sample_id", "contig_id", "variant_contig", "variant_position", "variant_allele")
_DOSAGES = ("call_DS", "call_HDS", "call_dosage")
_MASK = "call_genotype_mask"
_BLOSC_HEADER = struct.Struct("<12xI")  # it ends with the size of the compressed chunk
_NOT_STORED = 2**64 - 1  # in a shard's index


def read(path: Path, hard_calls: bool, allow_absent_chunks: bool, is_merged: bool = False) -> Panel:
    group = zarr.open_group(path.absolute(), mode="r", use_consolidated=False)  # that copy may be stale
    dosages = () if hard_calls else _DOSAGES
    optional = (*dosages, "variant_id", _MASK)
    arrays: dict[str, Any] = {name: group[name] for name in (*_NEEDED, *optional) if name in group}
    for name in optional:
        if name not in arrays and any(each.is_file() for each in (path / name).rglob("*")):
            raise bad_file(path / name, "has lost its metadata (.zarray or zarr.json); copy it again")
    _check(path, arrays, allow_absent_chunks)
    if "region_index" in group:
        _refuse_lost_contigs(path, arrays["variant_contig"], group["region_index"])
    return Panel(_strings(arrays["sample_id"][:]), None, _slabs(path, arrays, is_merged))


def _check(path: Path, arrays: dict[str, Any], allow_absent_chunks: bool) -> None:
    if absent := [name for name in _NEEDED if name not in arrays]:
        raise bad_file(path, f"is not VCF Zarr with called genotypes: it lacks {', '.join(absent)}")
    if (kind := arrays["call_genotype"].dtype).kind not in "iu":
        raise bad_file(path, f"call_genotype holds {kind}, and not the numbers of alleles; write it as int8")
    markers, samples = arrays["variant_position"].shape[0], arrays["sample_id"].shape[0]
    for name, array in arrays.items():
        start = {"call": (markers, samples), "variant": (markers,)}.get(name.split("_")[0], ())
        if array.shape[: len(start)] != start:
            size = f"{markers:,} markers and {samples:,} samples"
            raise bad_file(path, f"{name} has the shape {array.shape}, but there are {size}")
        if not name.startswith("call_"):  # those have too many files to open before the first slab
            _refuse_cut_chunks(path / name, array, slice(0, array.shape[0]))
        # Zarr leaves out chunks of zeros, and reads lost ones as zeros. Only the mask and the first contig's
        # number make such chunks in the ordinary course.
        chunks = _chunks(array)
        lost = 0 if name == _MASK or allow_absent_chunks else chunks - array.nchunks_initialized
        if lost and not (name == "variant_contig" and _first_contig_is_in_order(arrays)):
            raise bad_file(
                path,
                f"{name} lacks {lost:,} of its {chunks:,} chunks; copy it again, or if it is whole, "
                "pass --allow-absent-chunks: Zarr and bio2zarr store no chunk that has only 0/0 calls",
            )
    if _MASK in arrays and arrays[_MASK].shape != arrays["call_genotype"].shape:
        raise bad_file(path, f"{_MASK} does not have the shape of call_genotype")


def _refuse_cut_chunks(folder: Path, array: Any, rows: slice) -> None:
    """Blosc reads on beyond the end of a cut chunk, and Zarr fills in what a cut shard lacks."""
    spans = [rows, *(slice(0, size) for size in array.shape[1:])]
    sides = zip(spans, array.shards or array.chunks, strict=True)
    for place in product(*(range(span.start // side, -(-span.stop // side)) for span, side in sides)):
        file = folder / array.metadata.encode_chunk_key(place)
        if file.is_file() and file.stat().st_size < _least_bytes(file, array):
            raise bad_file(file, "is truncated; copy it again")


def _least_bytes(file: Path, array: Any) -> int:
    """The size that a chunk or shard states for itself. The other codecs notice a cut on their own."""
    if array.shards:
        if array.metadata.codecs[0].to_dict()["configuration"]["index_location"] == "end":
            return 1  # a cut spoils the index's checksum
        count = 2 * math.prod(array.shards) // math.prod(array.chunks)
        if len(index := np.fromfile(file, "<u8", count)) < count:
            return 8 * count
        return max((at + size for at, size in index.reshape(-1, 2).tolist() if at != _NOT_STORED), default=1)
    if not any("Blosc" in type(codec).__name__ for codec in (*array.filters, *array.compressors)[-1:]):
        return 1
    with file.open("rb") as stream:
        header = stream.read(_BLOSC_HEADER.size).ljust(_BLOSC_HEADER.size, b"\xff")
    return int(_BLOSC_HEADER.unpack(header)[0])


def _chunks(array: Any) -> int:
    """Zarr counts all the chunks of a shard as stored, even those that overhang the array."""
    sides = zip(array.shape, array.shards or array.chunks, array.chunks, strict=True)
    return math.prod(-(-size // shard) * (shard // chunk) for size, shard, chunk in sides)


def _refuse_lost_contigs(path: Path, contigs: Any, index: Any) -> None:
    """bio2zarr's index has a row for each contig in each chunk: its second column, with its markers last."""
    if contigs.nchunks_initialized == _chunks(contigs) or index.shape[1:] != (6,):
        return
    rows, first = index[:], contigs.fill_value or 0
    is_current = rows[:, -1].sum() == contigs.shape[0]  # a selection of markers leaves the index as it was
    if is_current and rows[rows[:, 1] == first, -1].sum() < (contigs[:] == first).sum():
        raise bad_file(path, "variant_contig has lost a chunk, as region_index shows; copy it again")


def _first_contig_is_in_order(arrays: dict[str, Any]) -> bool:
    """Markers that a loss has moved there show by coming after another contig's, or by their positions."""
    contigs = arrays["variant_contig"][:]
    if arrays["contig_id"].shape[0] == 1:
        return not contigs.any()
    first = contigs == (arrays["variant_contig"].fill_value or 0)
    count = int(first.sum())
    positions = arrays["variant_position"][:count]
    return bool(contigs.min() >= 0 and first[:count].all() and (positions[1:] >= positions[:-1]).all())


def _slabs(path: Path, arrays: dict[str, Any], is_merged: bool) -> Generator[Slab, None, None]:
    count, samples, _ = arrays["call_genotype"].shape
    step = max(1, min(arrays["call_genotype"].chunks[0], _SLAB_BYTES // row_bytes(samples)))
    contigs = _strings(arrays["contig_id"][:])
    markers = _markers(arrays, contigs)

    def read_slab(start: int) -> Slab:
        rows = slice(start, min(start + step, count))
        for name, array in arrays.items():
            if name.startswith("call_"):
                _refuse_cut_chunks(path / name, array, rows)
        return _slab(path, arrays, rows, markers[rows], is_merged)

    calls = (array for name, array in arrays.items() if name.startswith("call_"))
    held = sum(math.prod(array.chunks) * array.dtype.itemsize for array in calls) + step * row_bytes(samples)
    yield from in_order(read_slab, range(0, count, step), threads_for(held // _SHARE))


def _slab(path: Path, arrays: dict[str, Any], rows: slice, markers: list[Marker], is_merged: bool) -> Slab:
    genotypes = arrays["call_genotype"]
    listed = np.array([0 if m.counted == UNKNOWN_ALLELE else 1 + m.counted.count(",") for m in markers])
    flaws: dict[int, Flaw] = {}
    calls = np.empty((len(markers), row_bytes(genotypes.shape[1])), np.uint8)
    step = 4 * row_bytes(min(genotypes.chunks[1], 1 + 4 * _FETCH_CALLS // len(markers)))
    for left in range(0, genotypes.shape[1], step):
        columns = slice(left, min(left + step, genotypes.shape[1]))
        alleles = _fetch(path / "call_genotype", genotypes, rows, columns)
        # The mask also covers the copies that a sample does not have.
        if _MASK in arrays and (masked := _fetch(path / _MASK, arrays[_MASK], rows, columns)).any():
            alleles = alleles | -(masked.astype(bool, copy=False) & (alleles >= 0)).view(np.int8)
        if is_merged:
            alleles = with_whole_variants(alleles)
        calls[:, left // 4 : row_bytes(columns.stop)], largest, polyploid = _decode(alleles)
        if (wrong := largest > listed).any():
            raise bad_file(path, f"{markers[wrong.argmax()]} has a call of an allele that it does not list")
        flaws |= _flag(polyploid, "polyploid")
        for name in arrays.keys() & _DOSAGES:
            dosages = _fetch(path / name, arrays[name], rows, columns)
            if name == "call_HDS" and dosages.ndim == alleles.ndim:
                dosages = without_unknown_phases(dosages, alleles)
            flaws |= _flag(from_dosages(dosages.reshape(len(markers), -1))[1], "fractional")
    excluded = _flag(np.array([marker.position < 0 for marker in markers]), "negative_position")
    return Slab(markers, calls, flaws | _flag(listed > 1, "multi_allelic") | excluded)


def _fetch(folder: Path, array: Any, rows: slice, columns: slice) -> NDArray[Any]:
    """Expands a usual chunk on this thread, since Zarr copies every chunk on a single thread of its own."""
    (down, top), (across, left) = divmod(rows.start, array.chunks[0]), divmod(columns.start, array.chunks[1])
    bottom, right = top + rows.stop - rows.start, left + columns.stop - columns.start
    within_one = (
        bottom <= array.chunks[0] and right <= array.chunks[1] and array.chunks[2:] == array.shape[2:]
    )
    is_usual = (
        array.metadata.zarr_format == 2 and array.order == "C" and array.compressors and not array.filters
    )
    file = folder / array.metadata.encode_chunk_key((down, across, *[0] * (array.ndim - 2)))
    if not (within_one and is_usual):
        return np.asarray(array[rows, columns])
    if not file.exists():
        shape = bottom - top, right - left, *array.shape[2:]
        return (
            np.full(shape, array.fill_value, array.dtype)
            if array.fill_value
            else np.zeros(shape, array.dtype)
        )
    chunk = np.frombuffer(array.compressors[0].decode(file.read_bytes()), array.dtype)
    return chunk.reshape(array.chunks)[top:bottom, left:right]


def _decode(alleles: NDArray[Any]) -> tuple[Packed, NDArray[np.float64], NDArray[np.bool_]]:
    """Returns the calls, and for each marker its largest allele and whether it is polyploid."""
    markers, samples, ploidy = alleles.shape
    calls, kinds = np.empty((markers, row_bytes(samples)), np.uint8), np.full(markers, UNUSUAL, np.uint8)
    if ploidy == 2 and alleles.dtype == np.int8:
        calls, kinds = from_pairs(alleles.ravel().view(np.uint8), np.arange(markers) * 2 * samples, samples)
    largest, polyploid = kinds.astype(float), np.zeros(markers, bool)
    if (rows := kinds == UNUSUAL).any():
        codes, polyploid[rows] = from_alleles(some := alleles[rows])
        calls[rows] = pack(codes)
        largest[rows] = np.where(some.min(axis=(1, 2)) < NO_COPY, np.inf, some.max(axis=(1, 2)))
    return calls, largest, polyploid


def _flag(rows: NDArray[np.bool_], flaw: Flaw) -> dict[int, Flaw]:
    return dict.fromkeys(np.flatnonzero(rows).tolist(), flaw)


def _markers(arrays: dict[str, Any], contigs: list[str]) -> list[Marker]:
    positions = arrays["variant_position"][:].tolist()
    names = _strings(arrays["variant_id"][:]) if "variant_id" in arrays else ["."] * len(positions)
    alleles = map(_strings, arrays["variant_allele"][:])
    return [
        Marker(name or ".", contigs[contig], position, ",".join(filter(None, alt)) or UNKNOWN_ALLELE, ref)
        for name, contig, position, (ref, *alt) in zip(
            names, arrays["variant_contig"][:].tolist(), positions, alleles, strict=True
        )
    ]


def _strings(array: NDArray[np.generic]) -> list[str]:
    return [item.decode() if isinstance(item, bytes) else str(item) for item in array.tolist()]
