import numpy as np
import pytest

from kinmul.data.packing import count_missing, count_other_allele, pack, transpose, unpack

SHAPES = [(1, 1), (3, 5), (4, 4), (130, 67), (2, 70_001), (70_001, 2), (1031, 4099)]


def random_codes(shape):
    return np.random.default_rng(0).integers(0, 4, shape, np.uint8)


def test_the_first_marker_has_the_lowest_bits_and_threes_fill_the_last_byte():
    assert pack(np.array([[1, 2, 0, 3, 2]])).tolist() == [[0b11_00_10_01, 0b11_11_11_10]]


@pytest.mark.parametrize("shape", SHAPES)
def test_unpacking_gives_back_the_codes(shape):
    codes = random_codes(shape)
    assert np.array_equal(unpack(pack(codes), shape[1]), codes)
    assert count_missing(pack(codes), shape[1]) == (codes == 3).sum()


@pytest.mark.parametrize("shape", SHAPES)
def test_transposing_packed_codes_equals_packing_their_transpose(shape):
    codes = random_codes(shape)
    assert np.array_equal(transpose(pack(codes), shape[1]), pack(codes.T))


def test_counting_the_other_allele_leaves_heterozygous_and_missing_calls():
    assert unpack(count_other_allele(pack(np.array([[0, 1, 2, 3, 0]]))), 8).tolist() == [
        [2, 1, 0, 3, 2, 3, 3, 3]
    ]
