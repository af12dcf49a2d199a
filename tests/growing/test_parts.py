"""The parts of growing that need no cluster: joining labels, and renumbering an earlier table's segments."""

import random
from itertools import chain, product

import numpy as np
import pytest
from msgspec.structs import replace

from kinmul import Refused
from kinmul.analyses.kinship import KinshipReducer
from kinmul.analyses.review import Reviewer
from kinmul.client.cohorts.inputs import read_inputs
from kinmul.client.verify import preparing
from kinmul.coordinator.cohorts import joining, labels
from kinmul.coordinator.jobs.adopting import renumbered
from kinmul.data import id_blocks
from kinmul.data.chunks import digest
from kinmul.data.cohorts.reading import Reading
from kinmul.data.labels import SourceLabels
from kinmul.ledger.records.adoption import OldSegment
from kinmul.planning import costs, growth
from kinmul.planning.census import Census
from kinmul.planning.plan import CohortFacts, Request
from kinmul.planning.planner import plan_for
from kinmul.planning.pool import WorkerView
from kinmul.protocol import label_digests, models
from kinmul.protocol.segments import MadeTile, Part, stored_parts, write_index
from tests.genotypes.writers import codes, study, write


def facts(samples, markers=175_000):
    return CohortFacts(id="c", digest=str(samples), samples=samples, markers=markers, max_square_norm=markers)


def plans(old, new, workers):
    """The earlier plan, the later one by itself, and the pool's capacity."""
    pool = Census(
        [WorkerView(name=f"{n}", machine=f"{n}", rate=7e11, memory_bytes=2 << 30) for n in range(workers)]
    )
    requests = (Request(a=facts(n), b=facts(n), reducer=KinshipReducer(0.0442, True)) for n in (old, new))
    return *(plan_for(request, pool) for request in requests), pool.capacity


@pytest.mark.parametrize(
    ("old", "of_old", "of_new"), list(product((1024, 1500), (False, True), (False, True)))
)
def test_ids_in_blocks_are_joined_as_an_upload_would_pack_them(old, of_old, of_new):
    iids = [f"s{row}" for row in range(1700)]
    fids = [f"f{row // 3}" if (of_old if row < old else of_new) else "0" for row in range(1700)]
    first = iids[:old], fids[:old] if of_old else None
    blocks = id_blocks.pack(*first, first_digest := label_digests.of_ids(*first))
    base = labels.with_ids_in_blocks(labels.pack(models.Labels(), old, 4), first_digest, of_old)

    def join(newcomers):
        batch = labels.pack(
            models.Labels(samples=newcomers, families=fids[old:] if of_new else None), 1700 - old, 4
        )
        stored = id_blocks.BlockedIds(old, first_digest, lambda numbers: [blocks[each] for each in numbers])
        return joining.join(facts(old, 4), base, stored, 1700 - old, batch, False)

    (joined, sealed), whole = join(iids[old:]), (iids, fids if of_old or of_new else None)
    assert joined.label_digests["samples"] == label_digests.of_ids(*whole)
    assert sealed == id_blocks.pack(*whole, label_digests.of_ids(*whole))
    fids[old] = fids[700]
    with pytest.raises(Refused, match="s700"):
        join(["s700", *iids[old + 1 :]])


def test_a_batch_of_a_fortieth_is_planned_as_a_twentieth_of_the_work():
    old, fresh, capacity = plans(1_000_000, 1_025_000, 1000)
    plan = growth.adopting(fresh, "j", old, (1_000_000, 1_000_000), capacity)
    assert growth.cheapest([plan], capacity)[1].effort < 0.06 * costs.predict(old, capacity).effort


def test_a_small_cohorts_tiles_are_not_forced_on_a_large_one():
    old, fresh, capacity = plans(200, 50_000, 24)
    assert growth.adopting(fresh, "j", old, (200, 200), capacity) is None


def test_pairs_over_missing_calls_are_not_adopted_without_the_samples_calls():
    old, fresh, capacity = plans(20_000, 21_000, 24)
    fresh = replace(fresh, reducer=fresh.reducer.as_planned(has_missing=True))
    assert growth.adopting(fresh, "j", old, (20_000, 20_000), capacity)
    of_9484253 = replace(old, a=replace(old.a, missing=1), b=replace(old.b, missing=1))
    assert growth.adopting(fresh, "j", of_9484253, (20_000, 20_000), capacity) is None


def test_an_id_whose_pair_was_not_computed_is_not_called_swapped():
    sides = [SourceLabels(["old", "new"])] * 2
    assert [one.iid for one, _ in Reviewer(sides, (2, 2), None, (1, 2)).review([]).one_id_two_people] == [
        "new"
    ]


@pytest.mark.parametrize("same_code", [False, True])
def test_each_old_tile_is_adopted_once_with_its_own_bytes(same_code):
    old, fresh, capacity = plans(20_001, 23_000, 24)
    plan = growth.adopting(fresh, "j", old, (20_001, 20_001), capacity)

    def data(of, tile):
        rows, columns = of.samples_of(tile)
        return b"" if sum(of.bands_of(tile)) % 3 else f"{rows} {columns}".encode()

    tiles, settled, pack, found = random.sample(old.tiles, len(old.tiles)), {0, 5}, b"", []
    while some := tiles[: random.randint(1, 6)]:
        del tiles[: len(some)]
        parts = [data(old, tile) for tile in some]
        index = write_index([MadeTile(t, len(p), digest(p), "") for t, p in zip(some, parts, strict=True)])
        segment = OldSegment(
            some, digest(own := b"".join(parts)), len(own), "e", index, "j", "pack", len(pack)
        )
        pack += own
        found += renumbered(segment, plan, replace(plan.earlier, same_code=same_code), settled)
    expected = {tile for tile in plan.tiles if plan.samples_of(tile)[1].stop <= 20_001}
    assert sorted(chain(*(each.tiles for each in found))) == sorted(expected - settled)
    assert len(expected) == plan.old_tiles
    for each in found:
        own = pack[each.start : each.start + each.size_bytes]
        assert digest(own) == each.digest
        parts = stored_parts(each.tiles[0], Part(0, each.size_bytes, each.digest), each.index)
        read = {tile: own[start : start + size] for tile, (start, size, _) in parts}
        assert [read.get(tile, b"") for tile in each.tiles] == [data(plan, tile) for tile in each.tiles]
        assert same_code or len(read) <= 1


def test_files_in_batches_are_read_and_filtered_as_one(tmp_path):
    data, at = study(50, 101), tmp_path.joinpath
    first, second = write(data.take(slice(20)), at("a.bed")), write(data.take(slice(20, 21)), at("b.vcf"))
    third = write(data.take(slice(21, None), slice(2, None)), at("c.pgen"))
    filters = {"remove": ["s20", "s49"], "exclude": ["rs7"], "chr": "1-2"}
    reading = Reading(align=True, absent="missing", missing="pairwise", **filters)
    prepared = preparing.prepare(preparing.Record(), first, None, [second, third], reading, tmp_path)
    [source] = read_inputs(prepared.a, None, prepared.reading)
    data.calls[21:, :2] = 3
    expected = data.take(np.r_[:20, 21:49], np.r_[:7, 8:68])
    assert np.array_equal(codes(source), expected.calls) and source.labels.samples == expected.samples
