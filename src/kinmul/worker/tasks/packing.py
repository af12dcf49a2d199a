"""A tile as it travels from its maker to its checkers."""

import math

import numpy as np

from kinmul.analyses import storage
from kinmul.arithmetic.kernel import Entries
from kinmul.errors import KinmulError
from kinmul.planning.plan import Plan
from kinmul.protocol import bitpacking
from kinmul.protocol.replies import Piece

_LENGTH_BYTES = 8

Products = list[Entries]


class Unreadable(KinmulError):
    """A piece has its checksum but is no tile. The bug may be the reader's, so only an audit lays blame."""

    def __init__(self, point: int) -> None:
        super().__init__(f"the reply at point {point} is not a tile")
        self.point = point


def pack(plan: Plan, products: Products, stored: bytes) -> bytes:
    """A tile as it travels: its products, one below the other, and then what its maker stored of them.

    A table's stored form is its product, so that is sent only once.
    """
    if plan.reducer.stores_product:
        return stored or storage.compress_tile(products[0])
    if _is_bit_packed(plan):
        parts = [part for product in products for part in bitpacking.pack(product)]
    else:
        parts = [memoryview(storage.compress(np.concatenate(products, dtype=plan.entry_type)))]
    return b"".join([sum(map(len, parts)).to_bytes(_LENGTH_BYTES), *parts, stored])


def unpack(plan: Plan, piece: Piece) -> Products:
    try:
        return (_unpack_bits if _is_bit_packed(plan) else _expand)(plan, _parts(plan, piece)[0])
    except (RuntimeError, ValueError):
        raise Unreadable(piece.tag.point) from None


def _is_bit_packed(plan: Plan) -> bool:
    return not plan.reducer.stores_product and plan.entry_type.itemsize == 4


def _unpack_bits(plan: Plan, packed: memoryview) -> Products:
    products: Products = []
    while len(products) < len(plan.products) or (packed and len(products) < plan.most_products):
        entries, packed = bitpacking.unpack(packed, math.prod(plan.tile_shape))
        products.append(entries.reshape(plan.tile_shape))
    if packed or len(products) not in (len(plan.products), plan.most_products):
        raise ValueError("it holds another number of products")
    return products


def _expand(plan: Plan, packed: memoryview) -> Products:
    size = math.prod(plan.tile_shape) * plan.entry_type.itemsize
    if not any(storage.holds(packed, count * size) for count in (len(plan.products), plan.most_products)):
        raise ValueError("it has another size")
    return list(np.frombuffer(storage.expand(packed), plan.entry_type).reshape(-1, *plan.tile_shape))


def stored_part(plan: Plan, piece: Piece) -> memoryview:
    return _parts(plan, piece)[1]


def _parts(plan: Plan, piece: Piece) -> tuple[memoryview, memoryview]:
    if plan.reducer.stores_product:
        return piece.data, piece.data
    end = _LENGTH_BYTES + int.from_bytes(piece.data[:_LENGTH_BYTES])
    return piece.data[_LENGTH_BYTES:end], piece.data[end:]
