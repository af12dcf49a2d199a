"""A tile as it travels from its maker to its checkers."""

import contextlib
import math

import numpy as np

from kinmul.analyses import storage
from kinmul.arithmetic.kernel import Entries
from kinmul.errors import KinmulError
from kinmul.planning.plan import Plan
from kinmul.protocol import bitpacking
from kinmul.protocol.replies import Bytes, Piece

_LENGTH_BYTES = 8

Products = list[Entries]


class Unreadable(KinmulError):
    """A piece has its checksum but is no tile. The bug may be the reader's, so only an audit lays blame."""

    def __init__(self, point: int) -> None:
        super().__init__(f"the reply at point {point} is not a tile")
        self.point = point


class Parcel:
    """A tile's bit-packed products, to which what its maker stores of them is then added without a copy."""

    def __init__(self, products: Products, minimum: int = 0) -> None:
        """With a `minimum`, `large` lists the only product's entries that reach it, unless they are many."""
        self._bytes = np.empty(
            _LENGTH_BYTES + sum(bitpacking.most_bytes(p.shape) for p in products), np.uint8
        )
        self._end = _LENGTH_BYTES
        for product in products:
            room = most_large(product.size) if minimum else 0
            size, self.large = bitpacking.pack(product, self._bytes.data[self._end :], minimum, room)
            self._end += size

    def close(self, stored: bytes) -> memoryview:
        self._bytes.resize(self._end + len(stored), refcheck=False)  # nothing else refers to it yet
        data = self._bytes.data
        data[:_LENGTH_BYTES], data[self._end :] = (self._end - _LENGTH_BYTES).to_bytes(_LENGTH_BYTES), stored
        return data


def most_large(entries: int) -> int:
    """Of so many entries, the most that are quicker to list one by one than to find in the whole product."""
    return entries // 256 + 64


def pack(plan: Plan, products: Products, stored: bytes) -> Bytes:
    """A tile as it travels: its products, one below the other, and then what its maker stored of them.

    A table's stored form is its product, so that is sent only once.
    """
    if plan.reducer.stores_product:
        return stored or storage.compress_tile(products[0])
    if _is_bit_packed(plan):
        return Parcel(products).close(stored)
    compressed = storage.compress(np.concatenate(products, dtype=plan.entry_type))
    return b"".join([len(compressed).to_bytes(_LENGTH_BYTES), compressed, stored])


def unpack(plan: Plan, piece: Piece) -> Products:
    if _is_bit_packed(plan):
        return [bitpacking.unpack(each, plan.tile_shape) for each in bit_packed(plan, piece)]
    try:
        return _expand(plan, _parts(plan, piece)[0])
    except (RuntimeError, ValueError):
        raise Unreadable(piece.tag.point) from None


def bit_packed(plan: Plan, piece: Piece) -> list[bitpacking.Packed]:
    """Its products as they are packed."""
    data, products = _parts(plan, piece)[0], list[bitpacking.Packed]()
    try:
        while data and len(products) < plan.most_products:
            products.append(bitpacking.read(data, plan.tile_shape))
            data = data[products[-1].size :]
    except ValueError:
        raise Unreadable(piece.tag.point) from None
    if data or len(products) not in plan.product_counts:
        raise Unreadable(piece.tag.point)
    return products


def is_crowded(plan: Plan, piece: Piece) -> bool:
    """Whether a sampled tile comes with further products. An unreadable one is never expanded."""
    with contextlib.suppress(Unreadable):
        return bool(plan.sampling) and len(bit_packed(plan, piece)) > 1
    return False


def _is_bit_packed(plan: Plan) -> bool:
    return not plan.reducer.stores_product and plan.entry_type.itemsize == 4


def _expand(plan: Plan, packed: memoryview) -> Products:
    size = math.prod(plan.tile_shape) * plan.entry_type.itemsize
    if not any(storage.holds(packed, count * size) for count in plan.product_counts):
        raise ValueError("it has another size")
    if plan.reducer.stores_product:
        return [storage.expand_tile(packed, plan.tile_shape)]
    return list(np.frombuffer(storage.expand(packed), plan.entry_type).reshape(-1, *plan.tile_shape))


def stored_part(plan: Plan, piece: Piece) -> memoryview:
    return _parts(plan, piece)[1]


def _parts(plan: Plan, piece: Piece) -> tuple[memoryview, memoryview]:
    if plan.reducer.stores_product:
        return piece.data, piece.data
    end = _LENGTH_BYTES + int.from_bytes(piece.data[:_LENGTH_BYTES])
    return piece.data[_LENGTH_BYTES:end], piece.data[end:]
