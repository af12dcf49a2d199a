"""What a tile must store, stated a second time.

A maker and a checker run the same reducer, so their agreement cannot show a bug in it. These functions work
the entries out again from the checked products, by other formulas, and read the stored form by themselves.
Each says whether `stored` is right.
"""

from collections.abc import Iterable, Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]
Fields = Sequence[Array]  # records, field by field

_BAND = 1 << 15  # entries at a time, so that the temporaries stay small
_FLOAT_ERROR = 2.0**-48  # relative, of a few operations in float64


class Tile(NamedTuple):
    rows: range
    columns: range
    markers: int
    products: Sequence[Array]  # padded at the table's edge
    between: bool = False  # it is of a relationship matrix between two cohorts, which has no diagonal

    @property
    def has_diagonal(self) -> bool:
        return self.rows == self.columns and not self.between

    def bands(self) -> Iterator[tuple[slice, list[Array]]]:
        """A few rows at a time, with their part of each product."""
        height, width = len(self.rows), len(self.columns)
        for top in range(0, height, step := max(1, _BAND // width)):
            some = slice(top, min(top + step, height))
            yield some, [product[some, :width].astype(np.int64) for product in self.products]

    def samples(self, some: slice) -> Fields:
        """Of these rows and of all columns, in shapes that broadcast."""
        rows, columns = self.rows[some], self.columns
        return np.arange(rows.start, rows.stop)[:, None], np.arange(columns.start, columns.stop)

    def located(self, lines: Array) -> list[Array]:
        """The fields of lines that begin with a row and a column in this tile, by the cohorts' numbers."""
        rows, columns, *others = lines.astype(np.int64).T
        return [rows + self.rows.start, columns + self.columns.start, *others]


class Selection(NamedTuple):
    """Which pairs a kinship job keeps."""

    minimum: float | None
    within: bool
    newcomers: tuple[int, int]
    rounded_twice: bool


class Scale(NamedTuple):
    """How the limbs of a relationship matrix become its entries."""

    limbs: int
    limb_bits: int
    fraction_bits: int
    mean_bits: int
    at_mean: bool = False  # every pair has `tile.markers`
    weight: float | None = None  # of all those, if that is not their number
    weight_limb_bits: int = 0
    factor: float = 1  # by which the terms are too large


def large_entries(stored: Array, tile: Tile, minimum: float, found: Array | None) -> bool:
    """Says whether exactly the entries that reach the minimum are stored.

    `found` has the tile's large entries and perhaps others, if the check has listed them.
    """
    if found is not None:
        found = found[found[:, 2] >= minimum]
        order = np.argsort(found[:, 0] * np.int64(len(tile.columns)) + found[:, 1])
        return _equal(stored, 3, [tile.located(found[order])])
    bands = (_where(entries >= minimum, *tile.samples(some), entries) for some, [entries] in tile.bands())
    return _equal(stored, 3, bands)


def kinship(stored: Array, tile: Tile, selection: Selection, codes: Fields, recounted: Array | None) -> bool:
    """`codes` says for each side how often each sample has each code."""
    if recounted is not None:
        return _equal(stored, 7, [_selected(selection, tile.located(recounted))])
    bands = ([*tile.samples(some), *_pair_counts(tile, some, each, codes)] for some, each in tile.bands())
    return _equal(stored, 7, (_selected(selection, pairs) for pairs in bands))


def _pair_counts(tile: Tile, some: slice, products: Fields, codes: Fields) -> Fields:
    """NSNP, HETHET, IBS0, and each sample's heterozygous calls."""
    if len(products) == 2:
        (plain, hethet), first, second = products, codes[0][some].T[:, :, None], codes[1].T
        nsnp, het1, het2 = np.array(tile.markers), first[1], second[1]
        centred = plain - (het1 + 2 * first[2] - nsnp) - (het2 + 2 * second[2])
    else:
        centred, hethet, nsnp, het1, het2 = products
    # Where both are homozygous, (a − 1)(b − 1) is 1 if they agree and −1 if not. Elsewhere it is 0.
    return nsnp, hethet, (nsnp - het1 - het2 + hethet - centred) >> 1, het1, het2


def _selected(selection: Selection, pairs: Fields) -> Fields:
    rows, columns, _, hethet, ibs0, het1, het2 = pairs
    wanted = (rows >= selection.newcomers[0]) | (columns >= selection.newcomers[1])
    if selection.within:
        wanted &= rows < columns
    if selection.minimum is not None:
        above, below = 2 * hethet - 4 * ibs0 - abs(het1 - het2), 4 * np.minimum(het1, het2)
        with np.errstate(divide="ignore", invalid="ignore"):
            values = 0.5 - (below // 2 - above) / below if selection.rounded_twice else above / below
        wanted &= ~(values < selection.minimum)
    return _where(wanted, *pairs)


def relationships(
    stored: Array, tile: Tile, minimum: float | None, scale: Scale, recounted: Array | None
) -> bool:
    """Says whether a stored tile of a relationship matrix follows from its products.

    After the terms' limbs may come those of each pair's weight, and then its number of markers.
    """
    error = 2.0 ** -(scale.mean_bits + 1)
    if recounted is not None and minimum is not None:
        rows, columns, sums, markers = tile.located(recounted)
        markers = np.full_like(markers, tile.markers) if scale.at_mean else markers
        values = _quotients(np.ldexp(sums, -scale.fraction_bits), markers)
        return _sparse_matrix(stored, tile, [rows, columns, markers, values], minimum, error)

    def joined(limbs: Fields, bits: int) -> Array:
        return np.asarray(
            np.ldexp(sum(limb << nth * bits for nth, limb in enumerate(limbs)), -scale.fraction_bits)
        )

    def entries(products: Fields) -> Fields:
        limbs, shared = products[: scale.limbs], products[scale.limbs :]
        weight = shared[0] if shared else np.array(scale.weight or tile.markers)
        weight = joined(shared[:-1], scale.weight_limb_bits) if shared[1:] else weight
        return _quotients(joined(limbs, scale.limb_bits) / scale.factor, weight), *shared[-1:]

    return _matrix(stored, tile, ((some, entries(each)) for some, each in tile.bands()), minimum, error)


def by_matrix(products: Fields, matrices: int, *, leave_out: bool) -> Array | list[Fields]:
    """Returns each matrix's sums, from each group's products in turn."""
    if matrices == 1:
        return [products]
    groups = np.array(products, np.int64).reshape(matrices, -1, *products[0].shape)
    return np.subtract(groups.sum(axis=0), groups, out=groups) if leave_out else groups


def centring(counts: Array) -> tuple[int, int, int]:
    """n, Σ s² and Σ s(2n − s), for n samples with s copies at each marker."""
    samples, copies = int(counts[-1].sum()), counts[:, 1:3] @ np.array([1, 2])
    return samples, (squares := int(copies @ copies)), 2 * samples * int(copies.sum()) - squares


def centring_total(counts: Array, packed: Array) -> int:
    """Σ genotype · s of one packed row."""
    codes = (packed[:, None] // np.array([1, 4, 16, 64], np.uint8) % 4).ravel()[: len(counts)]
    return sum(a * b * int(counts[:, b].sum(where=codes == a)) for a in (1, 2) for b in (1, 2))


def centred_relationships(
    stored: Array, tile: Tile, minimum: float | None, constants: tuple[int, int, int], totals: Fields
) -> bool:
    """VanRaden's matrix from the plain table, by `centring` and each sample's `centring_total`."""
    samples, squares, divisor = constants
    bands = (
        (some, [(samples * (samples * plain - totals[0][some, None] - totals[1]) + squares) / (divisor / 2)])
        for some, [plain] in tile.bands()
    )
    return _matrix(stored, tile, bands, minimum, 0)


def adjusted_pairs(stored: Array, tile: Tile, minimum: float | None, recounted: Array) -> bool:
    """PC-Relate's."""
    *counts, above, below = tile.located(recounted)
    pairs = [*counts, _quotients(above, below)]
    return _keeps(stored, pairs, minimum or 0, np.full(len(above), minimum is None), 0)


def adjusted_matrix(stored: Array, tile: Tile, minimum: float, recounted: Array) -> bool:
    rows, columns, markers, *_, above, below = tile.located(recounted)
    return _sparse_matrix(stored, tile, [rows, columns, markers, 2 * _quotients(above, below)], minimum, 0)


def _matrix(
    stored: Array, tile: Tile, bands: Iterable[tuple[slice, Fields]], minimum: float | None, error: float
) -> bool:
    """A band has its entries, and perhaps their numbers of markers."""
    if minimum is None:
        return all(
            len(stored) == len(planes)
            and _close(stored[:, some, : len(tile.columns)], np.array(planes), error)
            for some, planes in bands
        )
    found = []
    for some, (values, *shared) in bands:
        (rows, columns), hopeful = tile.samples(some), values >= minimum - _margin(minimum, error)
        if tile.has_diagonal:
            hopeful = (hopeful & (rows < columns)) | (rows == columns)
        found.append(_where(hopeful, rows, columns, shared[0] if shared else np.array(tile.markers), values))
    return _sparse_matrix(stored, tile, list(map(np.concatenate, zip(*found, strict=True))), minimum, error)


def _sparse_matrix(stored: Array, tile: Tile, entries: Fields, minimum: float, error: float) -> bool:
    """That of one cohort holds the lower triangle, and the whole diagonal."""
    rows, columns, markers, values = entries
    places = [rows, columns] if tile.between else [columns, rows]
    return _keeps(stored, [*places, markers, values], minimum, (rows == columns) & tile.has_diagonal, error)


def _keeps(stored: Array, records: Fields, minimum: float, always: Array, error: float) -> bool:
    """Whether it has just those of these records whose last field reaches the minimum, or `always`."""
    if not (kept := _read(stored, ["<i4"] * (len(records) - 1) + ["<f8"])):
        return False
    places, kept_places = ((each[0].astype(np.int64) << 32) + each[1] for each in (records, kept))
    is_kept = always if always.all() else np.isin(places, kept_places)
    needed = always | (records[-1] >= minimum + _margin(minimum, error))
    *numbers, values = (field[is_kept] for field in records)
    return (
        all(map(np.array_equal, numbers, kept))
        and _close(kept[-1], values, error)
        and bool(is_kept[needed].all() and (always[is_kept] | (kept[-1] >= minimum)).all())
    )


def _equal(stored: Array, width: int, bands: Iterable[Fields]) -> bool:
    """Whether it has exactly these records of so many integers, in this order."""
    if not (kept := _read(stored, ["<i4"] * width)):
        return False
    for band in bands:
        if not all(map(np.array_equal, band, (field[: len(band[0])] for field in kept))):
            return False
        kept = [field[len(band[0]) :] for field in kept]
    return not len(kept[0])


def _read(stored: Array, types: Sequence[str]) -> Fields | None:
    """A tile's first list: its length, and then each field as one array."""
    data, offset, fields = stored.data.cast("B"), 4, []
    count = int.from_bytes(data[:4], "little")
    for each in map(np.dtype, types):
        if offset + count * each.itemsize > len(data):
            return None
        fields.append(np.frombuffer(data, each, count, offset))
        offset += count * each.itemsize
    return fields


def _where(wanted: Array, *fields: Array) -> Fields:
    places = np.unravel_index(np.flatnonzero(wanted), wanted.shape)
    return [np.broadcast_to(field, wanted.shape)[places] for field in fields]


def _quotients(above: Array, below: Array) -> Array:
    return np.where(below > 0, above / np.maximum(below, 1), np.nan)


def _margin(value: Any, error: float) -> Any:
    return error + _FLOAT_ERROR * abs(value)


def _close(found: Array, wanted: Array, error: float) -> bool:
    near = abs(found - wanted) <= _margin(wanted, error)
    return bool((near | (np.isnan(found) & np.isnan(wanted))).all())
