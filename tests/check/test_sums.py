import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from kinmul.check import codings, library, pairs, sums, trial
from kinmul.check.freivalds import TRIALS
from tests.kernel import plain

CODINGS = [codings.ALLELES, codings.ALLELES_LESS_ONE, codings.IS_HETEROZYGOUS, codings.IS_CALLED]


@pytest.fixture(scope="module", params=library.usable_paths(), autouse=True)
def path(request):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("KINMUL_CHECK", request.param)
        yield request.param


def in_marker_order(summed):
    return summed.sketch().sums.reshape(TRIALS, 4, -1).swapaxes(1, 2).reshape(TRIALS, -1)


@settings(max_examples=60)
@given(st.integers(0), st.sampled_from(CODINGS))
def test_a_sketch_is_the_weighted_sum_of_the_rows_whatever_fills_them_up(seed, coding):
    rng = np.random.default_rng(seed)
    height, markers = int(rng.integers(400)), int(np.exp(rng.uniform(0, 10)))
    codes = rng.integers(0, 4, (height, -(-markers // 4) * 4))
    weights = rng.integers(0, 256, (TRIALS, height + 3), np.uint8)
    packed, (one, two) = plain.pack(codes), sorted(rng.integers(height + 1, size=2))
    summed = sums.Sums(weights, coding, markers)
    summed.add(two, [packed[two:]])
    summed.add(0, [packed[:one], packed[one:two]])
    got = in_marker_order(summed)
    wanted = weights[:, :height] @ np.array(coding, np.float64)[codes[:, :markers]]
    np.testing.assert_array_equal(got[:, :markers], wanted)
    assert not got[:, markers:].any()


def test_a_sketch_is_exact_up_to_its_limit_and_refused_beyond():
    most = sums.MOST_ROWS
    weights = np.full((TRIALS, most + 1), 255, np.uint8)
    summed = sums.Sums(weights[:, :most], codings.ALLELES, 4)
    summed.add(0, [np.full((most, 1), 0b10_01_10_10, np.uint8)])
    assert (
        in_marker_order(summed)[:, :4].tolist() == [[510 * most, 510 * most, 255 * most, 510 * most]] * TRIALS
    )
    with pytest.raises(ValueError, match="overflow"):
        sums.Sums(weights, codings.ALLELES, 4)


@pytest.mark.parametrize("shape", [(2, 9), (3, 10)], ids=["too short", "too many"])
def test_rows_that_do_not_fit_are_refused_and_not_read(shape):
    with pytest.raises(ValueError):
        sums.Sums(np.ones((TRIALS, 2), np.uint8), codings.ALLELES, 40).add(0, [np.zeros(shape, np.uint8)])


@pytest.mark.parametrize("markers", [1, 4, 255, 257, 5000, 200_000])
def test_codes_are_counted_with_the_filler(markers):
    codes = np.random.default_rng(markers).integers(0, 4, (7, markers))
    codes[:4] = np.arange(4)[:, None]
    wanted = [np.bincount(row, minlength=4) + np.array([0, 0, 0, -markers % 4]) for row in codes]
    np.testing.assert_array_equal(sums.count_codes(plain.pack(codes)), wanted)


def test_the_start_up_test_passes_until_an_offset_is_kept_in_16_bits(monkeypatch):
    trial.prove()
    honest = sums.Sums.add

    def add(self, first, parts):
        honest(self, first, [part[:, np.arange(part.shape[1]) % (1 << 16)] for part in parts])

    monkeypatch.setattr(sums.Sums, "add", add)
    with pytest.raises(trial.WrongSums):
        trial.prove()


@pytest.mark.parametrize(
    "shape, minimum", [((1, 1), 0.1), ((7, 131), 0.3), ((40, 300), 0.2), ((300, 257), 0)]
)
def test_a_screens_candidates_are_the_pairs_whose_distance_both_samples_allow(shape, minimum):
    a, b = (np.random.default_rng(side).binomial(2, 0.5, (side, 24)) for side in shape)
    counts = [(each[:, :, None] == np.arange(4)).sum(axis=1) for each in (a, b)]
    padded = np.pad((a @ b.T).astype(np.int32), (0, 3), constant_values=99)
    distance = ((a[:, None] - b) ** 2).sum(axis=2)
    wanted = distance <= (2 - 4 * minimum) * np.minimum(counts[0][:, 1, None], counts[1][:, 1]) + 1e-9
    assert (
        pairs.candidates(padded, (0, 1, 2, 0), counts, 24, minimum).tolist() == np.argwhere(wanted).tolist()
    )
    assert minimum or wanted.sum() > pairs._USUAL_ROOM
