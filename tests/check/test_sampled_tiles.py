"""One faulty machine cannot make a sampled screen lose a pair: not a maker, a coordinator or a checker."""

import dataclasses
from unittest.mock import AsyncMock

import numpy as np
import pytest
from msgspec.structs import replace

from kinmul.analyses.sampling import Drawn
from kinmul.check import sampled
from kinmul.errors import KinmulError, Unavailable
from kinmul.protocol.tasks import Audit, Multiply, Source
from kinmul.worker import service
from kinmul.worker.resources.turns import Effort
from kinmul.worker.tasks import auditing, finishing, marker_classes, multiplying
from kinmul.worker.tasks import sampled as making
from tests.check.jobs import JOBS, Rig

JOB_NAMES = ["sampled", "sampled parity", "sampled spans", "sampled above"]


@pytest.fixture(autouse=True)
def own_allocator(monkeypatch):
    monkeypatch.setattr(service, "Heap", lambda _: None)  # it would retune this process's


async def started(job: str, folder) -> Rig:
    await (rig := Rig(JOBS[job], folder)).start()
    return rig


def forget_what_the_maker_knew(rig: Rig) -> None:
    """The same worker then stands for another machine."""
    rig.context.drawn = None
    rig.context.totals.shrink(1 << 60)
    rig.equipment.inputs.memory.expire(-1)


def _changed(patch, owner, name, change):
    sound = getattr(owner, name)
    patch.setattr(owner, name, lambda *arguments: change(sound(*arguments), *arguments))


def _hides_the_first_pair(patch):
    """Its product is too low for one related pair, so its list agrees with its product."""
    sound = finishing.finish

    async def finish(context, tile, products, *others):
        if tile == 0:
            products[0][0, 0] = products[0].min()
        return await sound(context, tile, products, *others)

    patch.setattr(finishing, "finish", finish)


def _skips_drawn_markers(_, drawn, rows, markers, gathered):
    gathered[:, 7] = 0xFF


def _swaps_a_marker(drawn, *_):
    drawn[[drawn.argmax(), drawn.argmin()]] = False, True
    return drawn


# Each with whether it loses a pair.
FAULTS = {
    "hides a pair in its product": (_hides_the_first_pair, True),
    "sums its margins too low": (lambda p: _changed(p, Drawn, "margins", lambda b, *_: b - (1 << 36)), True),
    "gathers four markers too few": (lambda p: _changed(p, Drawn, "gather", _skips_drawn_markers), False),
    "draws one other marker": (lambda p: _changed(p, making, "draw", _swaps_a_marker), False),
}


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("job", JOB_NAMES)
async def test_a_faulty_maker_is_caught_and_blamed(job, fault, tmp_path, monkeypatch):
    rig, (inject, loses_pairs) = await started(job, tmp_path), FAULTS[fault]
    with monkeypatch.context() as patch:
        inject(patch)
        digests = await rig.make_tiles()
    forget_what_the_maker_knew(rig)
    assert rig.is_right(0, digests[0]) != loses_pairs
    assert await rig.check(0) == "wrong"
    assert await rig.audit(0) == ("wrong" if "margins" in fault else "short")  # which names the reply


@pytest.mark.parametrize("job", JOB_NAMES)
@pytest.mark.parametrize("role", ["maker", "checker"])
async def test_a_worker_that_misreads_its_rows_fails_the_check_in_either_role(job, role, tmp_path):
    rig = await started(job, tmp_path)
    drill = rig.equipment.inputs._drill
    drill.name = "misread" * (role == "maker")
    await rig.make_tiles()
    forget_what_the_maker_knew(rig)
    drill.name = "misread" * (role == "checker")
    assert await rig.check(0) == "wrong"
    if role == "maker":
        assert await rig.audit(0) == "short"  # which names the reply


def _lower_margins(table):
    return replace(
        table, lines=tuple(replace(x, margins=tuple(u - (1 << 22) for u in x.margins)) for x in table.lines)
    )


@pytest.mark.parametrize("job", ["sampled parity", "sampled above"])
async def test_a_table_that_loses_pairs_fails_the_job(job, tmp_path, monkeypatch):
    _changed(monkeypatch, Rig, "_sample", lambda table, _: _lower_margins(table))
    rig = await started(job, tmp_path)
    assert not rig.is_right(0, (await rig.make_tiles())[0])
    with pytest.raises(KinmulError, match="could lose a pair, since its inequalities do not hold"):
        await rig.check(0)


async def test_a_plan_cannot_loosen_the_checkers_bound(tmp_path, monkeypatch):
    _changed(monkeypatch, Rig, "_sample", lambda table, _: replace(table, bits=-5000))
    rig = await started("sampled", tmp_path)
    assert not rig.is_right(0, (await rig.make_tiles())[0])
    assert (await rig.check(0), await rig.audit(0)) == ("wrong", "error")


async def test_a_bug_in_every_checkers_search_blames_nobody(tmp_path, monkeypatch):
    rig = await started("sampled", tmp_path)
    await rig.make_tiles()
    monkeypatch.setattr(sampled.Draw, "search", lambda *_: (True, np.empty((0, 2), np.int32)))
    assert (await rig.check(0), await rig.audit(0)) == ("wrong", "error")


@pytest.mark.parametrize("job", ["sampled", "sampled spans"])
async def test_a_row_that_changes_after_it_was_sketched_is_not_recounted(job, tmp_path):
    rig = await started(job, tmp_path)
    await rig.make_tiles()
    assert await rig.check(0) == "done"
    inputs, spoilt = rig.equipment.inputs, []
    sound = inputs.load_span

    async def load_span(*arguments):
        rows = await sound(*arguments)
        if len(arguments) == 6:  # single rows
            rows[:, :200] = 0
            spoilt.append(rows)
        return rows

    inputs.load_span = load_span
    assert await rig.check(0) == "done" and spoilt


async def test_nor_is_a_chunk_that_has_rotted_in_memory_when_its_file_is_lost(tmp_path):
    rig = await started("sampled", tmp_path)
    await rig.make_tiles()
    assert await rig.check(0) == "done"
    digest = (await rig.context.sides())[0].digests[0]
    rotten = bytearray((file := rig.folder / "cache" / digest).read_bytes())
    file.unlink()
    rotten[5] ^= 1
    rig.equipment.inputs.memory.remember(digest, rotten)
    with pytest.raises(Unavailable, match="rotted"):
        await rig.check(0)


@pytest.mark.parametrize(("job", "is_crowded"), [("sampled", False), ("sampled crowded", True)])
async def test_only_the_check_of_a_crowded_tile_takes_room_for_more_products(job, is_crowded, tmp_path):
    rig = await started(job, tmp_path)
    await rig.make_tiles()
    turns, sound = [], rig.context.tile_turn
    rig.context.tile_turn = lambda effort, **kind: turns.append(kind) or sound(effort, **kind)
    assert await rig.check(0) == "done" and turns[-1] == {"only_checks": not is_crowded}


async def test_the_rows_for_the_markers_classes_are_queued_before_a_tiles_own(tmp_path, monkeypatch):
    rig, queued = await started("sampled", tmp_path), []
    prefetch, read = rig.equipment.inputs.prefetch, marker_classes.read
    monkeypatch.setattr(rig.equipment.inputs, "prefetch", lambda *wish: noted("rows", prefetch(*wish)))
    monkeypatch.setattr(marker_classes, "read", lambda *wish: noted("classes", read(*wish)))

    async def noted(name, fetching):
        queued.append(name)
        return await fetching

    await rig.make_tiles()
    assert queued[0] == "classes"


async def test_a_band_whose_file_is_rotten_is_fetched_again_and_never_sketched(tmp_path, monkeypatch):
    rig = await started("sampled", tmp_path)
    await rig.make_tiles()
    digest, fetched = (await rig.context.sides())[0].digests[0], []
    sound = (file := rig.folder / "cache" / digest).read_bytes()
    file.write_bytes(sound[:5] + bytes([sound[5] ^ 1]) + sound[6:])

    async def fetch(cohort, wanted, routes):
        fetched.append(wanted)
        return sound

    monkeypatch.setattr(rig.equipment.inputs, "_for_use", fetch)
    assert await rig.check(0) == "done" and fetched == [digest] and file.read_bytes() == sound


async def test_a_band_is_not_sketched_if_its_missing_calls_went_uncounted(tmp_path):
    rig = await started("sampled parity", tmp_path)
    await rig.make_tiles()
    source = (await rig.context.sides())[0]
    source = dataclasses.replace(source, cohort=replace(source.cohort, missing=0))
    with pytest.raises(KinmulError, match="went uncounted"):
        await rig.equipment.inputs.load_band(source, [0], Effort(0), rig.equipment.tile_threads)


@pytest.mark.parametrize("job", ["sampled", "sampled above"])
@pytest.mark.parametrize("suffix", ["", ".stored"])
async def test_once_its_bands_are_prepared_a_tile_needs_no_whole_chunk(job, suffix, tmp_path):
    """They need not fit the memory then. A chunk that is kept for other workers has the longer name."""
    rig = await started(job, tmp_path)
    inputs = rig.equipment.inputs
    digests = [digest for side in await rig.context.sides() for digest in side.digests]
    inputs._disk.expire(-1)
    for digest in digests if suffix else ():
        await inputs.adopt("cohort", digest, inputs.memory.get(digest).data, len(digests))
    made = await rig.make_tiles()
    assert await rig.check(0) == "done"
    assert {file.name for file in (rig.folder / "cache").iterdir()} == {each + suffix for each in digests}
    inputs.load = inputs._chunk = None
    await multiplying.multiply(rig.context, Multiply(9, 0, 0), Effort(0))
    rig.made[0] = Source(0, 9, 0)
    assert rig.is_right(0, made[0]) and await rig.check(0) == "done"


@pytest.mark.parametrize(
    ("job", "products"),
    [
        ("sampled", 1),
        ("sampled above", 1),
        ("sampled outliers", 1),  # they pass any screen, but are quicker to count than five products are
        ("sampled too few", 2),
        ("sampled above most", 2),
        ("sampled crowded", 6),
    ],
)
async def test_the_jobs_reach_every_fallback_and_each_added_product_is_tested(
    job, products, tmp_path, monkeypatch
):
    seen = []

    def pack(plan, sent, stored, sound=finishing.pack):
        seen.append(len(sent))
        sent[-1][1, 2] += 1
        return sound(plan, sent, stored)

    rig = await started(job, tmp_path)
    monkeypatch.setattr(finishing, "pack", pack)
    await rig.make_tiles()
    assert seen[0] == products and await rig.check(0) == "wrong"


@pytest.mark.parametrize(("job", "by_bands"), [("sampled", True), ("sampled spans", False), ("raw", False)])
async def test_only_a_job_that_reads_whole_bands_from_the_disk_fetches_its_chunks_there(
    job, by_bands, tmp_path
):
    rig = await started(job, tmp_path)
    assert [side.by_bands for side in await rig.context.sides()] == [by_bands, by_bands]


async def test_an_auditor_that_fails_its_own_tile_says_that_its_machine_may_be_faulty(tmp_path, monkeypatch):
    await (rig := await started("sampled", tmp_path)).make_tiles()
    monkeypatch.setattr(finishing, "judge", AsyncMock(return_value=None))
    ending = await auditing.audit(rig.context, Audit(200, 0, 0, (rig.made[0],), 1, rig.made[0]), Effort(0))
    assert ending["detail"].startswith("worker finds") and "machine may be faulty" in ending["detail"]
