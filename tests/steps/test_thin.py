"""The thin kernel, its code and its check, on every path that this machine has."""

import itertools

import numpy as np
import pytest

from kinmul.arithmetic.thin import code, dense, library, wire
from kinmul.arithmetic.thin.share import Shape
from kinmul.arithmetic.thin.step import CODINGS, LARGEST
from kinmul.check import library as check_library
from kinmul.check.thin import Sketch, SketchPart, fresh_seed
from kinmul.data.packing import pack
from tests.steps.local import Product, plainly

PLANES = tuple(CODINGS)
OVER = pytest.mark.parametrize("over", ["markers", "samples"])


@pytest.fixture(params=library.usable_paths())
def path(request, monkeypatch):
    monkeypatch.setenv("KINMUL_KERNEL", request.param)
    assert library.path() == request.param


def case(over, samples, markers, columns, seed=0):
    rng = np.random.default_rng(seed)
    size = (len(PLANES), columns, markers) if over == "markers" else (1, columns, samples)
    calls = rng.integers(0, 4, (samples, markers), np.uint8)
    return calls, rng.integers(-LARGEST, LARGEST + 1, size, np.int32)


@OVER
@pytest.mark.parametrize("missing_share", [0, 1], ids=["listed", "dense"])
@pytest.mark.parametrize(
    "size", [(1, 1, 1), (33, 513, 5), (700, 1101, 19), (1030, 7, 4), (9, 8301, 2), (8301, 9, 2)]
)
def test_a_product_is_exact(path, over, size, missing_share):
    calls, thin = case(over, *size)
    shape = Shape(over, *calls.shape, 1)
    sums = Product(pack(calls), shape, {0: 1}, missing_share=missing_share, threads=3)(PLANES, thin)
    assert np.array_equal(sums[:, :, : shape.outputs], plainly(calls, over, PLANES, thin))


@OVER
@pytest.mark.parametrize("entry", [LARGEST, -LARGEST, -0x7F8080, 0x7E8080])
@pytest.mark.parametrize("point", [0, 10, 11])
def test_the_largest_entries_do_not_overflow(path, over, entry, point):
    size = (320, 1100) if over == "markers" else (1100, 320)
    weights = code.weights(code.MOST_BLOCKS, point)
    product = Product(pack(np.full(size, 2)), Shape(over, *size, code.MOST_BLOCKS), weights)
    sums = product(["dosage"], np.full((1, 4, 1100), entry, np.int32))
    assert (sums == 2 * 1100 * entry * sum(weights.values())).all()


@OVER
@pytest.mark.parametrize("missing_share", [0, 1], ids=["listed", "dense"])
@pytest.mark.parametrize("blocks", [1, 4, 10])
def test_any_replies_of_as_many_points_as_blocks_decode(path, over, blocks, missing_share):
    calls, thin = case(over, 333, 407, 3)
    shape, expected = Shape(over, *calls.shape, blocks), plainly(calls, over, PLANES, thin)
    replies = [
        Product(pack(calls), shape, code.weights(blocks, point), missing_share=missing_share)(PLANES, thin)
        for point in range(blocks + code.MOST_SPARES)
    ]
    for first in itertools.combinations(enumerate(replies), blocks):
        decoded = np.concatenate(code.decode(blocks, dict(first)), axis=2)
        assert np.array_equal(decoded[:, :, : shape.outputs], expected)


def sketch_of(calls):
    tasks, packed = list(itertools.product(["markers", "samples"], PLANES)), pack(calls)
    sketch = Sketch(*calls.shape, tasks, seed := fresh_seed())
    for rows in (range(30), range(30, len(calls))):
        part, own = SketchPart(rows, calls.shape[1], tasks, seed), packed[rows]
        for task in tasks:
            part.add(task, 0, [own[:7], own[7:20]])
            part.add(task, len(own[:20]), [own[20:]] * (len(own) > 20))
        sketch.add(rows, part.finish())
    return sketch


@OVER
@pytest.mark.parametrize("check_path", check_library.usable_paths())
def test_the_check_passes_the_product_and_nothing_else(over, check_path, monkeypatch):
    monkeypatch.setenv("KINMUL_CHECK", check_path)
    calls, thin = case(over, 41, 2103, 3)
    calls[5] = 2  # the most that a lane must hold
    sketch, sums = sketch_of(calls), plainly(calls, over, PLANES, thin)
    assert sketch.passes(over, PLANES, thin, sums)
    for where, change in itertools.product([0, -1, sums.size // 2], [1, -1, 2**32, 2**47, -(2**63)]):
        wrong = sums.copy()
        wrong.reshape(-1)[[where]] += change
        assert not sketch.passes(over, PLANES, thin, wrong)
    assert not sketch.passes(over, PLANES, thin, sums[:, :, ::-1])
    assert not sketch.passes(over, PLANES, thin, sums[:, :, 1:])
    assert not sketch.passes(over, PLANES[::-1], thin, sums)
    calls[40, 2102] ^= 1
    assert not sketch_of(calls).passes(over, PLANES, thin, sums)


@pytest.mark.parametrize("length", [1, 7, 100])
@pytest.mark.parametrize(("kind", "bits"), [(np.int32, 1), (np.int32, 24), (np.int64, 33), (np.int64, 56)])
def test_numbers_travel_in_the_fewest_bits_and_alike_on_every_path(path, kind, bits, length, monkeypatch):
    numbers = np.random.default_rng(0).integers(-1 << bits - 1, 1 << bits - 1, (2, 3, length + 2), kind)
    numbers[0, :2, 1], numbers[1] = [-1 << bits - 1, (1 << bits - 1) - 1], 0
    message, found = wire.pack(numbers[:, :, 1:-1]), np.ones_like(numbers)
    assert len(message) == 10 + 3 * (-(-length * bits // 8) + -(-length // 8))
    wire.unpack(message, length, found[:, :, 1:-1])
    assert np.array_equal(found[:, :, 1:-1], numbers[:, :, 1:-1]) and (found[:, :, [0, -1]] == 1).all()
    for damaged in (message[:-1], b"", b"\xff" + message[1:]):
        with pytest.raises(ValueError, match=r"do not hold|no numbers have"):
            wire.unpack(damaged, length, found[:, :, 1:-1])
    monkeypatch.setenv("KINMUL_KERNEL", library.PORTABLE)
    assert wire.pack(numbers[:, :, 1:-1]) == message


def dense_results(rows, length):
    rng = np.random.default_rng(1)
    a, b = (rng.standard_normal((each, length), np.float32) for each in (rows, 19))
    weights, square = rng.standard_normal((19, rows)), rng.standard_normal((rows, rows))
    square[1:2] = square[:, 1:2] = 0
    square += square.T
    values, vectors = dense.eigen(square)
    assert np.allclose(vectors.T * values @ vectors, square) and np.allclose(
        vectors @ vectors.T, np.eye(rows)
    )
    assert (np.diff(values) <= 0).all()
    inner, combined = dense.inner(a, b), dense.combine(weights, a, b)
    assert np.allclose(inner, a.astype(float) @ b.T) and np.allclose(combined, b + weights @ a, atol=1e-5)
    return [each.tobytes() for each in (inner, combined, values, vectors)]


@pytest.mark.parametrize("size", [(1, 1), (2, 7), (13, 256), (45, 1003)])
def test_dense_algebra_is_right_and_has_the_same_bits_as_in_numpy(path, size, monkeypatch):
    found = dense_results(*size)
    monkeypatch.setenv("KINMUL_KERNEL", library.PORTABLE)
    assert found == dense_results(*size)
