"""The model, the two screens and the two recounts, without a cluster."""

from types import SimpleNamespace

import numpy as np
import pytest
from blake3 import blake3
from msgspec import UNSET

from kinmul.analyses import grm, pc_relate_screen
from kinmul.analyses.interface import ExactTile
from kinmul.analyses.pc_relate import PcRelate, PcRelateMatrix
from kinmul.analyses.steps import ancestry, ancestry_model, unfitted
from kinmul.analyses.steps.ancestry import VERSION, Ancestry, Regression
from kinmul.analyses.steps.interface import NoAnswer, as_codes
from kinmul.arithmetic.kernel import Stop
from kinmul.arithmetic.thin import library
from kinmul.arithmetic.thin.residuals import Samples
from kinmul.check import ancestry as check
from kinmul.check import library as check_library
from kinmul.client import inbred
from kinmul.client.verify import model_choices, recheck_pc_relate
from kinmul.data.cohorts.reading import Reading
from kinmul.data.cohorts.sources import read_source
from kinmul.data.packing import pack
from kinmul.errors import Corrupt
from kinmul.planning.steps import LEADING_SHARE, leader_bytes
from tests.pc_relate.plain import BOUND, families, founders, kinships
from tests.steps.local import exact_components, run, sine, standardised

RECORDED = {
    (UNSET, UNSET): "a13ae9c40525 6795768c9a6a 0fa339841f67 f784b5f5a796",
    (2, UNSET): "a93ef29b27da 9ce3e42c55e3 beedee43e68a 7f5c91cc6e37",
    (2, True): "a93ef29b27da ead802d7d599 66517bb143f6 348fc5a223ad",
    (3, True): "3a63a1629ff1 f4fc8403ae7f f81d5ecaa9a4 84fc8ec0fbb4",
}


@pytest.fixture(params=[each for each in library.usable_paths() if each in check_library.usable_paths()])
def each_path(request, monkeypatch):
    monkeypatch.setenv("KINMUL_KERNEL", request.param)
    monkeypatch.setenv("KINMUL_CHECK", request.param)


def fitted(calls, trains, version=VERSION, groups=unfitted.MOST_GROUPS, **fields):
    fields |= {"groups": groups}
    analysis = Ancestry(training=np.packbits(trains, bitorder="little").tobytes(), version=version, **fields)
    answer = run(analysis if "predicts_missing" in fields else analysis.as_planned(has_missing=True), calls)
    return model_of(answer, has_groups=bool(analysis.groups))


def model_of(answer, *, has_groups):
    end = answer.by_sample.shape[1] - has_groups
    used = np.flatnonzero(answer.by_sample[:, :end].any(axis=0))
    bits = (each[:, end:].sum(axis=1).astype(np.int32) for each in (answer.by_sample, answer.by_marker))
    members, left_out = unfitted.Groups(*bits).as_terms()
    scores = np.hstack([answer.by_sample[:, used], members.T])
    return scores.copy(order="C"), np.vstack([answer.by_marker[:, used].T, left_out])


def regressed(calls, scores, trains, **fields):
    numbers = ancestry_model.in_rows(np.column_stack([trains, scores]).astype("f"), calls.shape[1])
    return run(Regression(components=scores.shape[1], **fields).as_planned(has_missing=True), calls, numbers)


def by_definition(calls, scores, coefficients):
    """All pairs' two sums, in integers."""
    expected = np.tile(coefficients[0], (len(calls), 1))
    for term in range(1, len(coefficients)):
        expected += scores[:, term, None] * coefficients[term]
    counts = (calls < 3) & (expected > np.float32(0.02)) & (expected < np.float32(1.98))
    factors = (
        2.0**19 * calls - np.rint(expected * 2**19),
        np.rint(np.sqrt(expected * (2 - expected) * counts) * 2**19),
    )
    return np.dstack([each @ each.T for each in (np.array(factors) * counts).astype(np.int64)])


def recounts(calls, scores, coefficients, pairs):
    rows, designs = pack(calls), ancestry_model.designs(np.vstack([scores, scores]))
    samples = Samples([*rows, *rows], designs, pc_relate_screen.prepare(coefficients))
    yield samples.products(pairs + np.array([0, len(rows)]), Stop())
    own = [scores[np.unique(side)] for side in pairs.T]
    yield check.recount(check.in_runs(coefficients), [np.split(rows, [3]), [rows]], own, pairs)


def screens(calls, scores, coefficients, minimum):
    rows, centred, count = pack(calls), np.array([-1.0, 0, 1, 0])[calls], len(calls)
    product, slabs = (centred @ centred.T).astype(np.int32), pc_relate_screen.prepare(coefficients)
    samples = Samples(list(rows), ancestry_model.designs(scores), slabs)
    own = pc_relate_screen.profiles(samples, pc_relate_screen.gram(slabs), minimum)
    tile, passed = (
        ExactTile([product], range(count), range(count, 2 * count), 0),
        np.zeros(product.shape, bool),
    )
    passed[tuple(pc_relate_screen.survivors(tile, [own, own], diagonal=False).T)] = True
    yield passed
    bars = check.bars(check.in_runs(coefficients), np.split(rows, [3]), scores, minimum)
    yield check.candidates(np.pad(product, (0, 5)), [scores, scores], [bars, bars])
    yield from second_screens(calls, scores, coefficients, minimum)


def second_screens(calls, scores, coefficients, minimum):
    rows, pairs = pack(calls), np.argwhere(np.ones(shape := (len(calls),) * 2))
    twice = Samples(
        [*rows, *rows],
        ancestry_model.designs(np.vstack([scores] * 2)),
        pc_relate_screen.prepare(coefficients),
    )
    yield pc_relate_screen.second_screen(twice, pairs + np.array([0, len(rows)]), minimum, Stop()).reshape(
        shape
    )
    yield check.narrowed(check.in_runs(coefficients), [[rows]] * 2, [scores] * 2, pairs, minimum).reshape(
        shape
    )


def hostile(seed):
    """A model that has nothing to do with the calls, with predictions beyond 0 and 2 and at the limits."""
    rng = np.random.default_rng(seed)
    markers, terms = rng.choice([1, 2, 3, 5, 30, 511, 513, 9000]), rng.integers(1, 6)
    calls = rng.choice(4, (40, markers), p=rng.dirichlet([0.7] * 4)).astype(np.uint8)
    coefficients = rng.normal(0, 10.0 ** rng.integers(-3, 2), (terms, markers)).astype("f")
    coefficients[0] = rng.choice(rng.choice([-0.1, 0, 0.005, 0.02, 0.05, 0.3, 1, 1.96, 1.98, 2], 2), markers)
    return calls, rng.normal(size=(40, terms)).astype("f"), coefficients


def uniform(mean):
    """Each code with each prediction, at markers that are all alike. No slack then hides a marker's fault."""
    edges = np.array([-3, -0.2, 0, 0.01, 0.019, 0.021, 0.1, 0.5, 0.9])
    codes, predicted = (each.ravel() for each in np.meshgrid(np.arange(4, dtype="u1"), [*edges, *2 - edges]))
    scores = np.column_stack([codes * 0, predicted - mean]).astype("f")
    return np.tile(codes[:, None], 512), scores, np.tile(np.array([[mean], [1]], "f"), 512)


@pytest.mark.parametrize("share", [0.02, 1])
def test_both_recounts_have_the_definitions_bits_on_every_path(each_path, share):
    for seed in range(20):
        case, pairs = hostile(seed), np.argwhere(np.random.default_rng(seed).random((40, 40)) < share)
        for found in recounts(*case, pairs):
            assert np.array_equal(found, by_definition(*case)[tuple(pairs.T)])


def test_the_largest_residuals_add_up_exactly(each_path):
    case = np.full((2, 70_001), 2, np.uint8), np.ones((2, 1), "f"), np.full((1, 70_001), 0.020002, "f")
    for found in recounts(*case, np.array([[0, 1]])):
        assert np.array_equal(found[0], by_definition(*case)[0, 1])


def test_neither_screen_loses_a_pair_that_lies_exactly_at_the_minimum(each_path):
    ruled_out = []
    for case in [*map(hostile, range(20)), *map(uniform, [-1, 0, 0.005, 0.03, 0.4, 1, 1.95, 1.99, 2.5])]:
        sums = by_definition(*case)
        values = sums[..., 0] / np.maximum(sums[..., 1], 1)
        minima = np.unique(values[values > 0])
        for minimum in [*minima[:: len(minima) // 8 + 1], 1e-9]:
            for passed in screens(*case, minimum):
                assert passed[(values >= minimum) | (sums[..., 1] == 0)].all()
                ruled_out.append(1 - passed.mean())
    assert np.count_nonzero(ruled_out) > 100


@pytest.mark.parametrize(("missing", "lowest"), [(0, 0.05), (0.01, 0.05), (0.002, 0.002)])
def test_the_screens_leave_few_strangers(each_path, missing, lowest):
    calls = families(200, 20_000, missing, lowest=lowest)
    scores = exact_components(calls, 2)[1]
    model, reference = regressed(calls, scores, founders(200)), kinships(calls, scores, founders(200))
    for passed in screens(calls, model.by_sample.copy(order="C"), model.by_marker.T, 0.0884):
        assert passed[reference >= 0.0884].all() and passed[reference < 0.0884].mean() < 0.002


def test_the_second_screens_leave_few_strangers_although_many_calls_are_missing():
    model = fitted(calls := families(200, 20_000, missing=0.15), founders(200))
    reference = kinships(calls, model[0][:, 1:], founders(200))
    for passed in second_screens(calls, *model, 0.0442):
        assert passed[reference >= 0.0442].all() and passed[reference < 0.0442].mean() < 0.01


@pytest.mark.parametrize(("version", "predicts"), RECORDED)
def test_the_model_and_both_reducers_give_their_recorded_bits(each_path, version, predicts):
    """A lost tile must be computed again to its recorded hash, also by a later version."""
    noise = np.frombuffer(blake3(b"genotypes").digest(93 * 700), np.uint8).reshape(93, 700)
    calls = np.where(noise[3:] < 128, noise[np.arange(90) % 3] % 3, noise[3:] % 4).astype(np.uint8)
    model = fitted(calls, founders(90), version, UNSET, predicts_missing=predicts)
    pairs = np.column_stack(np.triu_indices(90))
    recounted = np.hstack([pairs, np.ones((len(pairs), 5), int), next(recounts(calls, *model, pairs))])
    tile = ExactTile([], range(90), range(90), 700, recounted=recounted, scores=model[0])
    made = *model, PcRelate(within=True).laid_out(tile), PcRelateMatrix(0.05, within=True).laid_out(tile)
    assert " ".join(blake3(each.tobytes()).hexdigest(6) for each in made) == RECORDED[version, predicts]


def test_the_fourth_search_gives_its_recorded_bits_for_a_diverse_minority(each_path):
    noise = np.frombuffer(blake3(b"minority").digest(2 * 60 * 700), np.uint8).reshape(2, 60, 700)
    calls = (noise < np.where(np.arange(60) < 12, 128, 30)[:, None]).sum(axis=0, dtype=np.uint8)
    third, fourth = (b"".join(map(np.ndarray.tobytes, fitted(calls, founders(60), each))) for each in (3, 4))
    assert third != fourth and blake3(fourth).hexdigest(6) == "4479978aad53"


def test_the_fifth_search_gives_its_recorded_bits_with_and_without_missing_calls(each_path):
    noise = np.frombuffer(blake3(b"minority").digest(2 * 60 * 700), np.uint8).reshape(2, 60, 700)
    calls = (noise < np.where(np.arange(60) < 12, 128, 30)[:, None]).sum(axis=0, dtype=np.uint8)
    models = [fitted(calls, founders(60), 5)]
    calls[::3, 300:] = 3
    models.append(fitted(calls, founders(60), 5))
    found = [blake3(b"".join(map(np.ndarray.tobytes, each))).hexdigest(6) for each in models]
    assert found == ["f04318a91984", "2725b803f4c2"] and all(scores.shape[1] > 1 for scores, _ in models)


@pytest.mark.parametrize(("version", "groups"), [(UNSET, UNSET), (2, UNSET), (3, 17), (4, 17), (5, 17)])
def test_verify_accepts_the_components_of_every_search_and_names_an_earlier_one(tmp_path, version, groups):
    rng, frequencies = continents(2, 4000)
    frequencies[:, :1600] = [[0], [0.15]]
    calls = rng.binomial(2, frequencies.repeat([90, 12], axis=0)).astype(np.uint8)
    calls[92:98, 2000:] = 3
    source = read_source(
        np.where(calls == 3, np.int8(-1), calls.astype(np.int8)), Reading(missing="pairwise")
    )
    trains = np.ones(102, bool)
    designs = fitted(calls, trains, version, groups)[0].astype(float)
    designs = designs[:, ~np.isin(designs, (0, 1)).all(axis=0) | (np.arange(designs.shape[1]) == 0)]
    provenance = {
        "plan": {"reducer": {"components": designs.shape[1] - 1}},
        "model": {"steps": [{"step": "ancestry", "value": "j-1"}]},
    }

    def caveats():
        table = np.column_stack([np.zeros(102), np.arange(102), designs])
        np.savetxt(path := tmp_path / "a.pcs", table, "%.9g", "\t", header="FID")
        return " ".join(model_choices.compare(path, source, provenance, sampled=False))

    assert ("an earlier version of kinmul chose" in caveats()) == (version != VERSION)
    designs[0, 1] += 0.01
    with pytest.raises(Corrupt, match="not those that stand out"):
        caveats()


def test_kinships_agree_with_float64_whatever_the_components_scale_and_order():
    calls, trains = families(303, 5000), founders(303)
    scores = exact_components(calls, 4)[1].astype("f")
    given = np.column_stack([scores * [1e-6, 1, 1e6, 1] + [0, 0, 0, 0.5], 2 * scores[:, 1], np.ones(303)])
    model, pairs = regressed(calls, given, trains), np.argwhere(np.ones((303, 303)))
    assert model.by_sample.any(axis=0).tolist() == [True] * 5 + [False] * 2
    above, below = next(recounts(calls, model.by_sample, model.by_marker.T, pairs)).T
    assert np.abs(above / below - kinships(calls, scores, trains).ravel()).max() < BOUND


@pytest.mark.parametrize("groups", [1, 2, 5])
def test_as_many_components_stand_out_as_the_populations_have(groups):
    calls, trains = families(500, 6000, groups=groups, lowest=0.002), founders(500)
    calls[3] = np.random.default_rng(0).integers(0, 3, 6000)  # who would be a component of their own
    calls[4] = 3
    scores, _ = fitted(calls, trains)
    trains[4] = False
    assert scores.shape[1] == groups and np.array_equal(scores[:, 0], trains)
    trains[3] = False
    if groups > 1:
        assert sine(scores[trains, 1:], exact_components(calls[trains], groups - 1)[1]) < 0.1


def continents(count, markers=20_000):
    rng = np.random.default_rng(1)
    base = rng.uniform(0.05, 0.95, markers)
    return rng, rng.beta(base * 5.7, (1 - base) * 5.7, (count, markers))


def components_of(calls):
    return fitted(calls.astype(np.uint8), np.ones(len(calls), bool))[0][:, 1:]


@pytest.mark.parametrize(
    "ancestries",
    [
        [[1, 0]] * 300 + [[0, 1], [0, 1], [0.1, 0.9]],
        np.eye(4).repeat(10, axis=0),
        np.eye(2).repeat(6, axis=0),
    ],
    ids=["three from abroad", "four groups of ten", "two groups of six"],
)
def test_an_ancestry_that_few_share_makes_no_relatives(ancestries):
    rng, frequencies = continents(len(ancestries[0]))
    scores = components_of(calls := rng.binomial(2, ancestries @ frequencies))
    assert scores.shape[1] == len(frequencies) - 1
    assert np.triu(kinships(calls, scores, np.ones(len(calls), bool)), 1).max() < 0.0442


def test_several_lone_outliers_keep_their_children():
    rng, frequencies = continents(6)
    calls = rng.binomial(2, frequencies.repeat([100, 1, 1, 1, 1, 1], axis=0))
    calls = np.vstack([calls, rng.binomial(1, [calls[:5] / 2, calls[100:] / 2]).sum(axis=0)]).astype(np.uint8)
    found = kinships(calls, fitted(calls, trains := np.arange(110) < 105)[0][:, 1:], trains)
    assert found[100:105, 105:].diagonal().min() > 0.177 and np.triu(found[:105, :105], 1).max() < 0.0442


@pytest.mark.parametrize("inbred", [200, 40])
def test_inbreeding_does_not_pass_for_ancestry(inbred):
    rng, [frequencies] = continents(1)
    calls = rng.binomial(2, frequencies, (200, len(frequencies)))
    calls[:inbred] = 2 * rng.binomial(1, frequencies, calls[:inbred].shape)
    assert components_of(calls).shape[1] == 0


@pytest.mark.parametrize("inbreeding", [0, 0.4])
def test_a_minority_with_many_alleles_of_its_own_makes_no_components_of_noise(inbreeding):
    rng, frequencies = continents(2)
    frequencies[:, :8000] = [[0], [0.15]]
    calls = rng.binomial(2, own := frequencies.repeat([200, 30], axis=0))
    inbred = (rng.random(calls.shape) < inbreeding) & (np.arange(230) >= 200)[:, None]
    assert components_of(np.where(inbred, 2 * rng.binomial(1, own), calls)).shape[1] == 1


def test_relatives_who_both_train_do_not_become_a_component():
    rng, [frequencies] = continents(1)
    calls = rng.binomial(2, frequencies, (200, len(frequencies)))
    calls[1], calls[3] = calls[0], rng.binomial(1, [calls[2] / 2, frequencies]).sum(axis=0)
    assert components_of(calls).shape[1] == 0


def test_a_few_hybrids_are_strangers_once_both_of_their_populations_train():
    rng, frequencies = continents(2)
    frequencies[:, :8000] = [[0.005], [0.15]]
    calls = rng.binomial(2, frequencies.repeat([303, 20], axis=0))
    calls[:3] = rng.binomial(1, frequencies, (3, *frequencies.shape)).sum(axis=1)
    assert np.triu(kinships(calls, components_of(calls), np.ones(323, bool)), 1).max() < 0.0442


def test_many_missing_calls_hide_no_ancestry():
    rng, (home, abroad) = continents(2)
    calls = rng.binomial(2, np.repeat([home, 0.73 * home + 0.27 * abroad], 100, axis=0))
    calls[rng.random(calls.shape) < 0.6] = 3
    assert components_of(calls).shape[1] == 1


def test_one_of_each_set_of_inbred_duplicates_trains():
    rng, [frequencies] = continents(1, 3000)
    calls = rng.binomial(2, frequencies, (30, 3000))
    calls[:9] = 2 * rng.binomial(1, frequencies, (9, 3000))
    calls[1:3], calls[20] = calls[0], calls[21]
    found = inbred.inbred_rows(read_source(calls, Reading()))
    assert found.tolist() == list(range(9))
    matrix = standardised(calls) @ standardised(calls).T / 3000
    entries = grm.select(matrix, 3000, range(30), range(30), inbred.LEAST_ENTRY)
    kept = inbred.without_duplicates(np.arange(29), found, entries).tolist()
    assert kept[0] < 3 and kept[1:] == list(range(3, 29))


def test_millions_of_markers_fit_the_default_memory_and_change_no_bit():
    for markers in 800_000, 3_000_000:
        analysis = Ancestry(
            version=VERSION,
            columns_at_once=ancestry.columns_at_once(16, markers),
            groups=unfitted.MOST_GROUPS,
        )
        analysis = analysis.as_planned(has_missing=True)
        job = SimpleNamespace(reducer=analysis, a=SimpleNamespace(samples=3000, markers=markers, missing=1))
        assert leader_bytes(job) < LEADING_SHARE * 2**31
    calls = families(200, 3000, groups=5)
    whole, in_parts = (fitted(calls, founders(200), columns_at_once=each) for each in (UNSET, 3))
    assert whole[0].shape[1] == 5 and all(map(np.array_equal, whole, in_parts))


@pytest.mark.parametrize("flipped", [False, True])
def test_verify_has_a_tight_bound_where_many_means_are_exactly_the_limit(flipped):
    calls = families(104, 5000, missing=0, lowest=0.002, groups=1)
    calls, trains = 2 - calls if flipped else calls, np.arange(104) < 100
    model, weights = regressed(calls, np.empty((104, 0)), trains), trains[:, None].astype(float)
    again = recheck_pc_relate.coefficients(weights, *recheck_pc_relate.totals(pack(calls), weights, 5000))
    values, bounds = recheck_pc_relate.kinships([pack(calls)] * 2, [np.ones((104, 1))] * 2, again)
    above, below = by_definition(calls, model.by_sample, model.by_marker.T).T
    assert bounds.max() < 1e-4 and (np.abs(above / below - values) <= bounds).all()


def test_the_model_has_the_same_bits_on_every_path(monkeypatch):
    calls, found = families(120, 1500), set()
    for path in library.usable_paths():
        monkeypatch.setenv("KINMUL_KERNEL", path)
        found.add(b"".join(each.tobytes() for each in fitted(calls, founders(120))))
    assert len(found) == 1


@pytest.mark.parametrize("calls", [np.ones((40, 9)), np.zeros((40, 9)), families(2, 1), families(99, 3)])
def test_a_cohort_without_any_structure_gets_its_means_as_its_model(calls):
    scores, [means] = fitted(calls.astype(np.uint8), np.ones(len(calls), bool))
    assert scores.shape[1] == 1 and np.allclose(means, np.ma.masked_equal(calls, 3).mean(axis=0))


@pytest.mark.parametrize(
    ("scores", "message"),
    [
        (np.eye(20)[:, :19], "would explain all"),
        (np.arange(20.0)[:, None] ** 90 / 1e105, "times further out"),
    ],
)
def test_components_that_allow_no_model_are_named(scores, message):
    with pytest.raises(NoAnswer, match=message):
        regressed(families(20, 50), scores, founders(20))


def test_both_readers_find_each_samples_numbers_in_a_models_cohort():
    rng, markers = np.random.default_rng(0), 37
    coefficients, scores = rng.normal(size=(4, markers)).astype("f"), rng.normal(size=(99, 4)).astype("f")
    packed = pack(as_codes(np.vstack([coefficients, ancestry_model.in_rows(scores, markers)])))
    for span in (range(99), range(9, 10), range(37, 74), range(90, 99)):
        held, numbers = (
            ancestry_model.held_in(span, markers, 3),
            range(4 * (37 + span.start), 4 * (37 + span.stop)),
        )
        assert np.array_equal(ancestry_model.of_samples(packed[held], span, markers, 3), scores[span])
        assert np.array_equal(
            check.read([packed[check.holding(numbers, markers)]], numbers, markers), scores[span].ravel()
        )
