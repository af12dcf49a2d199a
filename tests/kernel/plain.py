"""The kernels' operations in plain integer arithmetic, and operands to try them on."""

import numpy as np

from kinmul.arithmetic.kernel.operand import Share


def pack(codes):
    codes = np.pad(np.asarray(codes, np.uint8), ((0, 0), (0, -codes.shape[1] % 4)), constant_values=3)
    return codes[:, 0::4] | codes[:, 1::4] << 2 | codes[:, 2::4] << 4 | codes[:, 3::4] << 6


def constant(codes, markers):
    """One row for each code."""
    return pack(np.repeat(np.array(codes, np.uint8)[:, None], markers, axis=1))


def random_rows(rng, height, markers):
    """Up to four segments, some empty and some of zeros."""
    cuts = np.sort(rng.integers(0, height + 1, rng.integers(4)))
    sizes = np.diff([0, *cuts, height]).tolist()
    return [size if rng.random() < 0.2 else pack(rng.integers(0, 4, (size, markers))) for size in sizes]


def random_share(rng, height, markers, blocks, prime, coding):
    """`blocks` = 0 makes a raw share."""
    weights = rng.integers(0, prime, blocks).tolist() or [1]
    return Share([random_rows(rng, height, markers) for _ in weights], weights, coding)


def values(rows, coding, markers):
    place = np.arange(markers)
    return np.concatenate(
        [
            np.zeros((part, markers), np.int64)
            if isinstance(part, int)
            else np.array(coding)[part[:, place // 4] >> 2 * (place % 4) & 3]
            for part in rows
        ]
    )


def product(left, right, markers, prime):
    a, b = (
        sum(
            w * values(block, share.coding, markers)
            for block, w in zip(share.blocks, share.weights, strict=True)
        )
        % prime
        for share in (left, right)
    )
    if markers * prime**2 >= 1 << 63:  # in two halves, to stay within 64 bits
        return (_times(a, b >> 16, prime) * 65536 + _times(a, b & 65535, prime)) % prime
    return a @ b.T % prime


def _times(a, b, prime):
    return ((a >> 16) @ b.T % prime * 65536 + (a & 65535) @ b.T) % prime
