"""A worker's share of some samples' genotypes, in the form in which it is multiplied again and again.

A block as it is keeps two bits a genotype. A spare's sum of blocks takes a byte for each plane. Missing calls
are a list, if they are few.
"""

import ctypes
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from kinmul.arithmetic.thin.library import PORTABLE, call, path
from kinmul.arithmetic.thin.step import CODINGS, Over, Plane, Sums, Thin

PANEL, _SLAB = 32, 512  # outputs and terms, as in c/product.c
_SPAN, _CELL, _CELL_BYTES = 4096, 14, 32  # of a list, likewise
LISTED = 0.25  # the share of missing calls up to which a list of them is multiplied faster than a matrix
_CODES, _BYTES, _ENTRIES = range(3)
_MOST_ENTRIES = 1 << 28  # of one part, whose missing calls are sorted at once

Packed = NDArray[np.uint8]
Allocate = Callable[[int], NDArray[np.uint8]]  # so many bytes of zeros


class _Form(ctypes.Structure):
    _fields_ = [
        *((name, ctypes.c_int64) for name in ("kind", "panels", "weight", "count")),
        ("coding", ctypes.c_uint8 * 8),
        ("data", ctypes.c_void_p),
    ]


class _Piece(ctypes.Structure):
    _fields_ = [
        ("rows", ctypes.c_void_p),
        *((name, ctypes.c_int64) for name in ("height", "width", "stride", "transposed", "first_row")),
    ]


class _Listing(ctypes.Structure):
    _fields_ = [
        ("found", ctypes.c_void_p),
        *((name, ctypes.c_int64) for name in ("count", "outputs", "values")),
        ("runs", ctypes.c_void_p),
    ]


class _Operands(ctypes.Structure):
    _fields_ = [
        *((name, ctypes.c_void_p) for name in ("thin", "sums")),
        *((name, ctypes.c_int64) for name in ("columns", "terms", "thin_apart", "sums_apart")),
    ]


@dataclass(frozen=True)
class Shape:
    """How a band of samples is cut for products that are summed `over` its markers or its samples."""

    over: Over
    samples: int
    markers: int
    blocks: int

    @property
    def terms(self) -> int:
        return self.markers if self.over == "markers" else self.samples

    @property
    def outputs(self) -> int:
        return self.samples if self.over == "markers" else self.markers

    @property
    def block(self) -> int:
        """Outputs in each block. Those past the band's end mean nothing."""
        return -(-self.outputs // (self.blocks * PANEL)) * PANEL

    def part(self, nth: int, count: int) -> range:
        """A block's outputs in one of so many parts, for a share that several workers divide."""
        return range(*(self.block // PANEL * each // count * PANEL for each in (nth, nth + 1)))

    def parts(self, count: int, outputs: range | None = None) -> list[range]:
        """A block's outputs, or these of them, in parts for so many threads."""
        outputs = range(self.block) if outputs is None else outputs
        step = -(-len(outputs) // (count * PANEL)) * PANEL
        step = max(PANEL, min(step, _MOST_ENTRIES // self.terms // PANEL * PANEL))
        return [outputs[top : top + step] for top in range(0, len(outputs), step)]


class Share:
    """Some `outputs` of Σ weight · block. `add` all of its samples, and then `multiply` from any threads.

    One block of weight 1 can be multiplied in any plane, and a sum only in its `planes`.
    """

    def __init__(
        self,
        shape: Shape,
        weights: Mapping[int, int],
        outputs: range,
        planes: Sequence[Plane],
        missing_share: float,
        allocate: Allocate = lambda size: np.zeros(size, np.uint8),
    ) -> None:
        self.outputs = outputs
        self._shape, self._weights, self._allocate = shape, weights, allocate
        self._portable = path() == PORTABLE
        listed = "missing" in planes and missing_share * len(weights) <= LISTED and not self._portable
        self._found: list[NDArray[np.uint64]] | None = [] if listed else None  # the missing calls so far
        self._entries: NDArray[np.uint8] | None = None
        size = len(outputs) * -(-shape.terms // _SLAB) * _SLAB
        raw = list(weights.values()) == [1]
        self._codes = allocate(size if self._portable else size // 4) if raw else None
        self._bytes = {
            plane: allocate(size) for plane in planes if not (raw or (listed and plane == "missing"))
        }

    def add(self, first: int, rows: Packed) -> None:
        """These rows of the band, from number `first`, which is a multiple of 32."""
        shape = self._shape
        if first % PANEL or first + len(rows) > shape.samples or rows.shape[1] != -(-shape.markers // 4):
            raise ValueError(f"rows of the shape {rows.shape} do not belong at {first} in {shape}")
        rows = np.ascontiguousarray(rows, np.uint8)
        for block, weight in self._weights.items():
            low, high = (block * shape.block + end for end in (self.outputs.start, self.outputs.stop))
            if shape.over == "samples":
                piece, top = rows[:, low // 4 : high // 4], first
            else:
                piece, top = rows[max(0, low - first) : max(0, high - first)], max(0, first - low)
            if piece.size:
                (self._place_in_numpy if self._portable else self._place)(piece, top, weight)

    def finish(self) -> None:
        """After the last `add`."""
        if self._found is None:
            return
        size = -(-self._shape.terms // _SPAN), len(self.outputs), max(self._weights.values())
        found, self._found, runs = self._found, None, np.zeros(size, np.int64)
        listings = [_Listing(each.ctypes.data, len(each), *size[1:], runs.ctypes.data) for each in found]
        for listing in listings:
            call("count_entries", listing)
        ends = np.cumsum(cells := -(-runs // _CELL)).reshape(size)
        runs[:], self._span_ends = (ends - cells) * _CELL, ends[:, -1, -1].copy()
        self._entries = self._allocate(_CELL_BYTES * max(1, int(self._span_ends[-1])))
        for listing in listings:
            call("sort_entries", listing, self._entries)

    def multiply(self, planes: Sequence[Plane], thin: Thin, sums: Sums) -> None:
        """Adds a `Step`'s product to this share's outputs among `sums`, which are those of a whole block."""
        over_markers, columns = self._shape.over == "markers", thin.shape[1]
        stacked = (len(planes), 1) if over_markers else (1, len(planes))
        if (thin.shape, thin.strides[2], sums.shape, sums.strides[2]) != (
            (stacked[0], columns, self._shape.terms),
            4,
            (stacked[1], columns, self._shape.block),
            8,
        ):
            raise ValueError(f"the shapes {thin.shape} and {sums.shape} do not suit {self._shape}")
        own = sums[:, :, self.outputs.start : self.outputs.stop]
        for nth, plane in enumerate(planes):
            self._multiply(plane, thin[nth * over_markers], own[nth * (not over_markers)])

    def _multiply(self, plane: Plane, thin: Thin, sums: Sums) -> None:
        if self._portable:
            return self._multiply_in_numpy(plane, thin, sums)
        operands = _Operands(
            thin.ctypes.data, sums.ctypes.data, *thin.shape, thin.strides[0] // 4, sums.strides[0] // 8
        )
        if plane == "missing" and self._entries is not None:
            call("multiply_entries", self._form(_ENTRIES, self._entries), self._span_ends, operands)
        else:
            kind, data = (_BYTES, self._bytes[plane]) if self._codes is None else (_CODES, self._codes)
            reach = max(CODINGS[plane]) * sum(self._weights.values())
            call("multiply", self._form(kind, data, plane), reach, operands)
        return None

    def _form(self, kind: int, data: NDArray[np.generic], plane: Plane = "dosage", weight: int = 1) -> _Form:
        return _Form(kind, len(self.outputs) // PANEL, weight, 0, CODINGS[plane], data.ctypes.data)

    def _place(self, rows: Packed, top: int, weight: int) -> None:
        piece = _Piece(rows.ctypes.data, *rows.shape, rows.strides[0], self._shape.over == "samples", top)
        if self._codes is not None:
            call("place", self._form(_CODES, self._codes), piece)
        for plane, data in self._bytes.items():
            call("place", self._form(_BYTES, data, plane, weight), piece)
        if self._found is not None:
            self._found.append(found := np.empty(call("count_missing", piece), np.uint64))
            call("place", self._form(_ENTRIES, found, weight=weight), piece)

    def _place_in_numpy(self, rows: Packed, top: int, weight: int) -> None:
        """Here a share is a plain matrix of outputs by terms, with a byte for each."""
        codes = (rows[:, :, None] >> np.array([0, 2, 4, 6], np.uint8) & 3).reshape(len(rows), -1)
        where: tuple[slice, ...] = slice(top, top + len(rows)), slice(codes.shape[1])
        if self._shape.over == "samples":
            codes, where = codes.T, where[::-1]
        if self._codes is not None:
            self._codes.reshape(len(self.outputs), -1)[where] = codes
        for plane, data in self._bytes.items():
            data.reshape(len(self.outputs), -1)[where] += (weight * np.array(CODINGS[plane], np.uint8))[codes]

    def _multiply_in_numpy(self, plane: Plane, thin: Thin, sums: Sums) -> None:
        """Exact in float64, whatever the order of the sums: they are under 2²³ · 2⁷ · 2²²."""
        data = self._bytes[plane] if self._codes is None else self._codes
        values = np.arange(256.0) if self._codes is None else np.array(CODINGS[plane], np.float64)
        matrix, factors = data.reshape(len(self.outputs), -1)[:, : thin.shape[1]], thin.astype(np.float64)
        for top in range(0, len(matrix), PANEL):
            sums[:, top : top + PANEL] += (factors @ values[matrix[top : top + PANEL]].T).astype(np.int64)
