"""PCA of a relationship matrix that the pool keeps: its numbers, its plan, and its keepers in one process."""

import asyncio
import itertools
from collections import Counter
from dataclasses import replace as with_fields
from functools import cache, partial

import numpy as np
import pytest
from msgspec.structs import replace

from kinmul.analyses.steps.interface import NoAnswer
from kinmul.arithmetic.thin import library, symmetric
from kinmul.data import chunks
from kinmul.data.packing import pack
from kinmul.errors import Refused, Unavailable
from kinmul.planning import kept_matrix
from kinmul.planning.census import Census
from kinmul.planning.plan import Request
from kinmul.planning.steps import plan_steps
from kinmul.planning.topology import Topology
from kinmul.protocol.steps import AskKeeper, Crew, Keep, Lead, SumPairs
from kinmul.protocol.tasks import Address
from kinmul.scheduling.steps import choose_twins
from kinmul.worker.inputs.paged import NoRoom
from kinmul.worker.steps.holding import Holder
from kinmul.worker.steps.links import checksum_of
from kinmul.worker.steps.matrix import asking, making
from tests.cli.test_kinship import europeans, load  # noqa: F401
from tests.genotypes.writers import study
from tests.steps import test_leading
from tests.steps.local import Pca, exact_components, populations, run, sine
from tests.steps.test_asking import facts, plan, pool
from tests.steps.test_pca import assert_as_plink2

Kept = partial(Pca, keeps_matrix=True)

CALLS = populations(2100, 601, missing=0.02)
CALLS[:, :5] = 2 * np.eye(2100, 5, dtype=np.uint8)  # singletons, whose terms have over 32 bits
TRAINS = np.arange(len(CALLS)) % 9 < 8
ANALYSIS = Kept(components=2, training=np.packbits(TRAINS, bitorder="little").tobytes())
PLAN = replace(plan(replace(facts(*CALLS.shape), missing=int((CALLS == 3).sum())), pool(2)), reducer=ANALYSIS)
TILES = symmetric.tile_count(int(TRAINS.sum()))


@pytest.mark.parametrize("missing", [0.01, "a batch", "two arrays"])
def test_simulated_people_have_plink2s_exact_components(tmp_path, missing):
    calls = populations(1100, 2001, missing=0.01, lowest=0.001)
    if missing == "a batch":
        calls[:550, :40] = 3
    if missing == "two arrays":
        calls[:300, :800] = calls[300:, -500:] = 3
    assert_as_plink2(with_fields(study(*calls.shape), calls=calls), tmp_path, Kept())


def test_real_people_have_plink2s_exact_components(europeans, tmp_path):  # noqa: F811
    assert_as_plink2(load(europeans, 0.05), tmp_path, Kept())


def inbred(samples, strays, missing):
    rng, stray = np.random.default_rng(0), populations(samples, 2900, missing=missing)
    lines = rng.choice(np.array([0, 2], np.uint8), (3, 2900))[rng.integers(3, size=samples)]
    return np.where((rng.random(stray.shape) < strays) | (stray == 3), stray, lines)


def test_inbred_lines_have_their_weak_components_right_or_none():
    calls = inbred(900, 0.002, 0.01)
    assert sine(run(Kept(), calls).by_sample[:, 1:], exact_components(calls, 10)[1]) < 5e-5
    with pytest.raises(NoAnswer, match="cannot part it from the next; ask for fewer"):
        run(Kept(), inbred(100, 0.0005, 0.001))


def test_a_product_has_the_same_bits_in_any_parts_and_on_every_path(monkeypatch):
    rng, found = np.random.default_rng(0), set()
    matrix, vectors = rng.standard_normal((1100, 1100)), rng.standard_normal((4, 1100), np.float32)
    matrix += matrix.T
    for path, count in zip(library.usable_paths() * 2, itertools.cycle([1, 4, 6])):
        monkeypatch.setenv("KINMUL_KERNEL", path)
        sums = np.zeros(vectors.shape, np.int64)
        for rows, tiles in symmetric.divide(1100, count):
            part = symmetric.Part(tiles, partial(np.full, fill_value=255, dtype=np.uint8))
            for nth, tile in enumerate(tiles):
                part.put(nth, matrix[np.ix_(*(rows[512 * band :][:512] for band in tile))])
            sums[:, rows] += part.multiply(slice(None), vectors[:, rows], 2.0**52)
        found.add(sums.tobytes())
    assert len(found) == 1 and np.allclose(sums / 2**52, vectors @ matrix, 0, 1e-5)


def request(samples):
    cohort = replace(facts(samples, 60_000), missing=1)
    return Request(a=cohort, b=cohort, reducer=Kept())


def test_a_matrix_that_the_pool_cannot_keep_is_refused():
    plan_steps(request(39_000), Census(pool(6)))
    with pytest.raises(Refused, match=r"41,000 training samples.*8 workers like these, and 6 .*--approx"):
        plan_steps(request(41_000), Census(pool(6)))


@pytest.mark.parametrize(
    ("samples", "workers", "per_machine", "copies"),
    [(5001, 3, 2, 2), (200_000, 600, 8, 3), (31_000, 6, 1, 3), (39_000, 6, 1, 2)],
)
def test_parts_fit_their_keepers_who_are_on_different_machines(samples, workers, per_machine, copies):
    views = pool(workers, per_machine)
    topology = Topology(frozenset(each.machine for each in views))
    assert kept_matrix.copies(request(samples), views, topology) == copies
    twins = choose_twins(parts := kept_matrix.parts(request(samples), views, copies), copies, views, topology)
    assert 2 * samples**2 / parts < 1 << 30 and len({*itertools.chain(*twins)}) == copies * parts
    assert all(len({each.machine for each in keepers}) == copies for keepers in twins)


def bits(answer):
    """Hashed, since under CI pytest would take minutes to show how two long strings of bytes differ."""
    return chunks.digest(answer.tile(0, len(CALLS)).tobytes())


@cache
def expected():
    return bits(run(ANALYSIS, CALLS))


class Pool(test_leading.Pool):
    """w0 and w1 hold the shares. w2 and w3 keep one part, w4 and w5 the other, and w6 and w7 are idle."""

    def __init__(self, folder):
        super().__init__(folder)
        self.machines, self.summed = {f"w{n}": f"m{n}" for n in range(2, 8)}, Counter()
        self.before = lambda name, wish: None

    async def call(self, peer, wish):
        self.before(peer.name, wish)
        return await super().call(peer, wish)

    async def lead(self, absent=(), parts_each=1, copies=2):
        all_ = test_leading.CREW
        twins = all_[2:][:copies], all_[2 + copies :][:copies]
        asked = Lead(
            "j",
            1,
            PLAN,
            0,
            Crew(all_[:2], all_[6:8], twins * parts_each, self.machines),
            (),
            0,
            absent,
        )
        own = Address("leader", "own", 0), self.equipment("leader"), self.holders["leader"]
        (leader := test_leading.leading.Leader(asked, *own, self)).hear(asked)
        assert bits(await leader.answer()) == expected()
        for holder in self.holders.values():
            holder.drop()
        return leader.report()

    @property
    def keepers(self):
        return {name for name, kind in self.granted if kind is Keep}


@pytest.fixture
def workers(tmp_path, monkeypatch):
    packed = np.split(pack(CALLS), range(0, len(CALLS), chunks.chunk_rows(CALLS.shape[1]))[1:])
    monkeypatch.setattr(test_leading.Chunks, "packed", packed)
    made, sum_pairs = Pool(tmp_path), making.sum_pairs

    def counted(equipment, wish):
        made.summed[equipment.name] += 1
        return sum_pairs(equipment, wish)

    monkeypatch.setattr(making, "sum_pairs", counted)
    return made


@pytest.fixture
def patient(monkeypatch):
    monkeypatch.setattr(making, "LATE_S", 1e6)
    monkeypatch.setattr(asking, "PATIENCE_S", 1e6)


@pytest.mark.parametrize(("slab", "slabs"), [(1024, 1), (256, 3)])
async def test_twins_sum_half_of_their_tiles_each(workers, patient, monkeypatch, slab, slabs):
    monkeypatch.setattr(making.pair_counts, "SLAB", slab)
    said = await workers.lead()
    assert not said.accused and TILES == 10  # and both twins sum the last of an odd number
    assert workers.summed == dict.fromkeys(["w2", "w3", "w4", "w5"], 3 * slabs)


async def test_a_bands_sketch_serves_until_a_check_fails(workers, monkeypatch):
    drawn, fresh_weights = [], making.freivalds.fresh_weights
    monkeypatch.setattr(
        making.freivalds, "fresh_weights", lambda rows: drawn.append(rows) or fresh_weights(rows)
    )
    equipment, frequencies = workers.equipment("w2"), np.full(CALLS.shape[1], 0.25, "<f4").tobytes()
    maker, honest = making.Maker(equipment, Keep("j", 0, None, 0, None), {}, None), workers.equipment("w3")
    workers.drills["w4"].name = "miscompute"

    async def check(twin, *bands):
        samples = tuple(np.arange(100 * band, 100 * band + 100, dtype="<i4").tobytes() for band in bands)
        await maker._checked(
            partial(making.sum_pairs, twin), SumPairs("j", 0, PLAN.a, samples, 0, frequencies)
        )
        return len(drawn)

    assert [await check(honest, *bands) for bands in ((0, 0), (0, 1), (1, 1), (0, 1))] == [2, 3, 4, 4]
    with pytest.raises(Unavailable, match="fail the check"):
        await check(workers.equipment("w4"), 0, 1)
    assert await check(honest, 0, 1) == 6


async def test_a_matrix_may_have_fewer_tiles_than_the_crew_has_twins(workers, patient):
    """It has if many training samples turn out to have no call."""
    assert not (await workers.lead(parts_each=TILES)).repeated


@pytest.mark.parametrize("drill", ["miscompute", "misread"])
async def test_a_faulty_keeper_spoils_neither_the_answer_nor_its_twin(workers, patient, drill):
    workers.drills["w3"].name = drill
    assert (await workers.lead()).accused == ("w3",) and len(workers.keepers) == 5


async def test_two_keepers_on_one_machine_are_one_witness(workers, patient):
    workers.machines["w3"] = "m2"
    workers.drills["w2"].name = workers.drills["w3"].name = "misread"
    assert "w2" in (await workers.lead()).accused


@pytest.mark.parametrize("kind", [Keep, SumPairs, AskKeeper])
async def test_an_idle_worker_takes_over_from_a_frozen_keeper(workers, kind):
    workers.before = lambda name, wish: (name, type(wish)) == ("w4", kind) and workers.frozen.add(name)
    said = await workers.lead()
    assert said.repeated and not said.accused and "w6" in workers.keepers


async def test_a_keeper_that_has_restarted_makes_its_part_again(workers, patient):
    def restart(name, wish):
        if name == "w2" and isinstance(wish, AskKeeper) and wish.step == 6 and workers.summed[name] == 3:
            workers.holders[name] = Holder(workers.equipment(name), workers.memory, workers)

    workers.before = restart
    assert not (await workers.lead()).accused and len(workers.keepers) == 4 and workers.summed["w2"] == 3 + 5


@pytest.mark.parametrize("copies", [2, 3])
async def test_a_leader_keeps_the_matrix_itself_if_nobody_else_can(workers, copies):
    def fail(name, wish):
        if isinstance(wish, Keep) and name != "leader":
            raise Unavailable("it has no room")

    workers.before = fail
    await workers.lead(absent=("w3", "w4", "w6", "w7"), copies=copies)
    assert workers.summed == {"leader": TILES}


async def test_a_matrix_that_fits_no_disk_fails_the_job_with_the_cause(workers, tmp_path, monkeypatch):
    monkeypatch.setattr(asking, "TRIES", 1)
    for name in ["leader", *workers.machines]:
        workers.give_disk(name, test_leading.Disk(tmp_path, 0))
    with pytest.raises(NoRoom, match="leader: its disk has no room"):
        await asyncio.wait_for(workers.lead(), 120)


async def test_a_part_that_makes_way_for_its_own_jobs_is_refused_for_lack_of_room(workers, tmp_path):
    """N3160. A leader that heard of a passing fault would begin again, and the job would never fail."""
    wishes = []
    workers.before = lambda _, wish: wishes.append(wish)
    await workers.lead()
    keeps = {each.part: each for each in wishes if isinstance(each, Keep)}
    first, second = (replace(each, twins=()) for each in [*keeps.values()][:2])
    ask = next(
        each for each in wishes if isinstance(each, AskKeeper) and each.part == checksum_of(second.part)
    )
    workers.give_disk("leader", disk := test_leading.Disk(tmp_path, 0))
    holder = workers.holders["leader"]
    with pytest.raises(NoRoom):
        await holder.grant(first)
    disk.room = 1 << 30
    await holder.grant(second)
    await holder.grant(ask)
    disk.room = 0
    with pytest.raises(NoRoom):
        await holder.grant(first)
    with pytest.raises(NoRoom, match="leader: its disk has no room"):
        await holder.grant(ask)
    disk.room = 1 << 30
    await holder.grant(second)
    await holder.grant(ask)


@pytest.mark.parametrize("drill", ["miscompute", "misread"])
async def test_of_three_keepers_a_faulty_one_is_outvoted_while_another_is_absent(workers, patient, drill):
    workers.drills["w3"].name = drill
    assert (await workers.lead(absent=("w4",), copies=3)).accused == ("w3",)


async def test_two_of_three_keepers_may_restart_or_freeze(workers):
    def strike(name, wish):
        if isinstance(wish, AskKeeper) and wish.step >= 6:
            workers.frozen.update(["w5", "w6"])
            if name in to_restart:
                to_restart.remove(name)
                workers.holders[name] = Holder(workers.equipment(name), workers.memory, workers)

    workers.before, to_restart = strike, {"w2", "w3"}
    said = await workers.lead(copies=3)
    assert said.repeated and not said.accused


@pytest.mark.parametrize("step", [0, 6])
async def test_of_three_keepers_one_may_stall_and_no_timeout_has_to_run_out(
    workers, patient, monkeypatch, step
):
    def freeze(name, wish):
        if name in ("w2", "w7") and isinstance(wish, AskKeeper) and wish.step >= step:
            workers.frozen.add(name)
            unanswered.append(name)

    monkeypatch.setattr(asking, "SILENCE_S", 1e6)
    workers.before, unanswered = freeze, []
    said = await workers.lead(copies=3)
    assert not said.repeated and not said.accused
    assert 1 <= unanswered.count("w2") <= 2  # two steps are under way at a time, and no more pile up


async def test_nor_is_a_part_made_again_if_one_of_three_stalls_before_it_is_made(workers, monkeypatch):
    monkeypatch.setattr(asking, "PATIENCE_S", 1e6)
    monkeypatch.setattr(asking, "SILENCE_S", 1e6)
    workers.frozen.add("w3")
    assert not (await workers.lead(copies=3)).repeated


async def test_a_faulty_keeper_is_accused_though_it_always_answers_last(workers, patient, monkeypatch):
    call, asked = workers.call, set()

    async def last(peer, wish):
        if isinstance(wish, AskKeeper):
            asked.add(wish.step)
            while peer.name == "w3" and wish.step == max(asked):
                await asyncio.sleep(0.001)
            while peer.name != "w3" and wish.step > min(asked) and not answered.is_set():
                await answered.wait()
        reply = await call(peer, wish)
        if isinstance(wish, AskKeeper) and peer.name == "w3":
            answered.set()
        return reply

    monkeypatch.setattr(asking, "SILENCE_S", 1e6)
    workers.drills["w3"].name, workers.call, answered = "miscompute", last, asyncio.Event()
    assert (await workers.lead(copies=3)).accused == ("w3",)


def slow_down(workers, name, kind, seconds):
    """Returns the requests that were delayed."""
    call, delayed = workers.call, []

    async def slowly(peer, wish):
        if peer.name == name and isinstance(wish, kind):
            delayed.append(wish)
            await asyncio.sleep(seconds)
        return await call(peer, wish)

    workers.call = slowly
    return delayed


async def test_of_two_keepers_one_that_is_a_little_late_at_every_step_gets_a_stand_in(workers):
    slow_down(workers, "w4", AskKeeper, 0.9 * asking.PATIENCE_S)
    said = await workers.lead()
    assert said.repeated and not said.accused
