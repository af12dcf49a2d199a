"""Thin matrices and sums as they travel: each number with just as many bits as its plane's largest needs.

A message has a byte for each plane's width in bits, then all rows, each padded to whole bytes, and then eight
bytes of zeros. Numbers are in two's complement, with the lowest bit first.
"""

import numpy as np
from numpy.typing import NDArray

from kinmul.arithmetic.thin.library import PORTABLE, call, path

Numbers = NDArray[np.int32] | NDArray[np.int64]  # (planes, columns, length), with each row contiguous

_MOST_BITS, _SLACK = 56, 8  # the C reads and writes eight bytes at a time


def pack(numbers: Numbers) -> memoryview:
    if numbers.strides[2] != numbers.itemsize:
        numbers = numbers.copy()
    (planes, columns, length), kind = numbers.shape, numbers.itemsize
    widths = [1 + max(int(each.max(initial=0)), ~int(each.min(initial=0))).bit_length() for each in numbers]
    ends = _ends(widths, columns, length)
    data = np.zeros(ends[-1] + _SLACK, np.uint8)
    data[:planes] = widths
    for plane, width, start, end in zip(numbers, widths, ends, ends[1:], strict=False):
        if path() == PORTABLE:
            bits = np.unpackbits(plane[:, :, None].view(np.uint8), 2, width, "little")
            data[start:end] = np.packbits(bits.reshape(columns, -1), 1, "little").ravel()
        else:
            call(f"pack_{kind}", plane, columns, length, plane.strides[0] // kind, width, data[start:])
    return data.data


def unpack(message: bytes | memoryview, length: int, out: Numbers) -> None:
    """Of rows of `length` numbers, as many as `out` has room for. Raises `ValueError` for other rows."""
    data, (planes, columns, count), kind = np.frombuffer(message, np.uint8), out.shape, out.itemsize
    ends = _ends(widths := data[:planes].tolist(), columns, length)
    if len(data) != ends[-1] + _SLACK or count > length or out.strides[2] != kind:
        raise ValueError(f"{len(data)} bytes do not hold {planes} x {columns} rows of {length} numbers")
    for plane, width, start, end in zip(out, widths, ends, ends[1:], strict=False):
        if path() == PORTABLE:
            bits = np.unpackbits(data[start:end].reshape(columns, -1), 1, count * width, "little")
            plane[:] = bits.reshape(columns, count, width) @ [*(1 << np.arange(width - 1)), -1 << width - 1]
        else:
            rows = data[start:], (end - start) // columns
            call(f"unpack_{kind}", plane, columns, count, plane.strides[0] // kind, width, *rows)


def _ends(widths: list[int], columns: int, length: int) -> list[int]:
    """Where the widths end, and each plane."""
    if not all(0 < width <= _MOST_BITS for width in widths):
        raise ValueError(f"no numbers have {widths} bits")
    ends: list[int] = np.cumsum(
        [len(widths), *(columns * -(-length * each // 8) for each in widths)]
    ).tolist()
    return ends
