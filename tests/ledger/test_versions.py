"""Versions of a cohort share chunks, and none that is needed may be collected."""

import asyncio
import contextlib
import random
import secrets

import psycopg
import pytest

from kinmul.errors import Refused
from kinmul.ledger import connect, reconciling
from kinmul.ledger.records.cohorts import PackedLabels
from kinmul.planning.plan import CohortFacts, Version
from tests.cluster import wait_until

BATCH = 80  # bytes, as `Desk.cohort` has


async def begin(ledger, base):
    upload = await ledger.cohorts.begin("ann", secrets.token_hex(4), 8, 40, BATCH, base=base.id)
    earlier = (*(base.earlier or ()), Version(base.id, base.samples))
    digest = secrets.token_hex(32)
    return CohortFacts(
        id=upload.id, digest=digest, samples=base.samples + 8, markers=40, max_square_norm=1, earlier=earlier
    )


async def complete(ledger, facts):
    return await ledger.cohorts.append("ann", facts.earlier[-1].id, facts, PackedLabels({}, b"", b""), "b")


async def versions(desk, count, **first):
    made = [await desk.cohort(name="york", **first)]
    while len(made) < count:
        made.append((await complete(desk.ledger, await begin(desk.ledger, made[-1]))).facts)
    return made


async def collected(desk):
    return {each.removeprefix("cohorts/") for each in await desk.tombstones() if each.startswith("cohorts/")}


def stored(desk):
    return desk.server.sql("SELECT stored_bytes('ann')")[0]


async def meaning(ledger, reference, user="ann"):
    found = (await ledger.cohorts.find(user, reference)).get(reference)
    return found and found.facts


async def test_the_name_moves_once_however_often_the_call_is_repeated(desk, ledger):
    first, second, third = await versions(desk, 3)
    assert (await complete(ledger, second)).name is None
    assert (await complete(ledger, third)).name == "york"
    assert [await meaning(ledger, each) for each in ("york", first.id, second.id)] == [third, first, second]
    assert stored(desk) == 3 * BATCH


async def test_an_upload_that_began_before_an_append_does_not_take_the_name(desk, ledger):
    [first] = await versions(desk, 1)
    late = await ledger.cohorts.begin("ann", "late", 8, 40, BATCH)
    await complete(ledger, second := await begin(ledger, first))
    facts = CohortFacts(id=late.id, digest="d" * 64, samples=8, markers=40, max_square_norm=1)
    labels = PackedLabels({}, b"", b"")
    assert not await ledger.cohorts.complete("ann", facts, labels, "york", False, namings=late.namings)
    assert await meaning(ledger, "york") == second


async def test_of_many_appends_to_one_version_exactly_one_completes(desk, ledger):
    [first] = await versions(desk, 1)
    rivals = [await begin(ledger, first) for _ in range(4)]
    outcomes = await asyncio.gather(*(complete(desk.open(), each) for each in 2 * rivals))
    [winner] = {each.facts for each in outcomes if each}
    assert await meaning(ledger, "york") == winner
    assert await collected(desk) == {each.id for each in rivals} - {winner.id}
    assert stored(desk) == 2 * BATCH


async def test_deleted_versions_stay_and_count_until_their_last_heir_goes(desk, ledger):
    *old, newest = made = await versions(desk, 4)
    for each in old:
        await ledger.cohorts.delete("ann", each.id)
        assert stored(desk) == 4 * BATCH
    assert not await collected(desk) and not await collected(desk)
    assert stored(desk) == 4 * BATCH
    assert not desk.server.sql("SELECT id FROM cohorts WHERE state = 'deleted'")
    await ledger.cohorts.delete("ann", newest.id)
    assert stored(desk) == 0
    assert await collected(desk) == {each.id for each in made}


async def test_a_job_keeps_the_versions_before_its_own_and_no_later_one(desk, ledger):
    first, second, third = await versions(desk, 3)
    job = await desk.job(second)
    await ledger.cohorts.delete("ann", third.id, all_versions=True)
    assert not await ledger.cohorts.visible("ann")
    assert await collected(desk) == await collected(desk) == {third.id}
    await ledger.jobs.cancel("ann", job.id)
    assert await collected(desk) == {first.id, second.id, third.id}


async def test_deleting_all_versions_spares_those_with_another_name_and_reaches_a_newer_one(desk, ledger):
    _, second, third, _ = await versions(desk, 4)
    await ledger.cohorts.change("ann", second.id, "release-2", None)
    assert not await ledger.cohorts.delete("bob", third.id, all_versions=True)
    await ledger.cohorts.delete("ann", third.id, all_versions=True)
    assert [each.facts for each in await ledger.cohorts.visible("ann")] == [second]


async def test_deleting_a_named_earlier_version_spares_the_later_ones(desk, ledger):
    _, second, third, fourth = await versions(desk, 4)
    await ledger.cohorts.change("ann", second.id, "release-2", None)
    await ledger.cohorts.delete("ann", second.id, all_versions=True)
    assert [each.facts for each in await ledger.cohorts.visible("ann")] == [fourth, third]


async def test_an_append_that_waits_for_its_bases_deletion_is_dropped(desk, ledger, long_deadline):
    [first] = await versions(desk, 1)
    second = await begin(ledger, first)
    with psycopg.connect(connect.dsn(desk.server.config)) as eraser:  # which takes no lock of the user's
        eraser.execute("UPDATE cohorts SET state = 'deleted' WHERE id = %s", [first.id])
        completing = asyncio.create_task(complete(ledger, second))
        waiting = "SELECT pid FROM pg_locks WHERE NOT granted"
        await asyncio.to_thread(wait_until, lambda: desk.server.sql(waiting), "the append to wait")
    assert await completing is None
    assert await collected(desk) == {first.id, second.id}


async def test_a_batch_whose_base_was_collected_is_gone_and_frees_its_key(desk, ledger):
    first, second = await versions(desk, 2)
    early = await begin(ledger, second)
    await ledger.cohorts.delete("ann", second.id)
    orphan = await ledger.cohorts.begin("ann", "key", 8, 40, BATCH, base=second.id)  # a call that came late
    assert await collected(desk) == {second.id, early.id}
    assert await ledger.cohorts.touch("ann", orphan.id) is None
    assert (await ledger.cohorts.begin("ann", "key", 8, 40, BATCH, base=first.id)).base == first


async def test_a_key_is_spent_while_any_version_has_its_batch(desk, ledger):
    first, second, third = await versions(desk, 3)
    [key] = desk.server.sql(f"SELECT key FROM cohorts WHERE id = '{second.id}'")
    await ledger.cohorts.delete("ann", second.id)
    with pytest.raises(Refused, match="has appended a batch already"):
        await ledger.cohorts.begin("ann", key, 8, 40, BATCH, base=third.id)
    await ledger.cohorts.delete("ann", third.id)
    assert (await ledger.cohorts.begin("ann", key, 8, 40, BATCH, base=first.id)).fresh


async def test_deleting_by_a_name_that_went_back_reaches_the_later_versions(desk, ledger):
    first, *_ = await versions(desk, 3)
    await ledger.cohorts.change("ann", first.id, "york", None)
    await ledger.cohorts.delete("ann", first.id, all_versions=True)
    assert not await ledger.cohorts.visible("ann")


async def test_shares_pass_on_and_end_on_all_versions(desk, ledger):
    [first] = await versions(desk, 1)
    await ledger.sharing.share("ann", first.id, "bob")
    await complete(ledger, second := await begin(ledger, first))
    assert await meaning(ledger, "york", "bob") == second
    await ledger.sharing.unshare("ann", first.id, "bob")
    assert not await ledger.cohorts.visible("bob")
    await ledger.cohorts.change("ann", second.id, None, True)
    await complete(ledger, third := await begin(ledger, second))
    assert [each.facts for each in await ledger.cohorts.visible("bob")] == [third, second]
    await ledger.cohorts.change("ann", third.id, None, False)
    assert not await ledger.cohorts.visible("bob")
    count = "SELECT count(*) FROM audit WHERE action IN ('share', 'unshare') GROUP BY action"
    assert desk.server.sql(count) == [4, 4]


async def test_erasing_the_owner_collects_inherited_versions_despite_a_colleagues_job(desk, ledger):
    first, second = await versions(desk, 2, shared=True)
    await ledger.cohorts.delete("ann", first.id)
    await desk.job(second, user="bob")
    assert not await collected(desk)
    desk.server.sql("UPDATE users SET token_hash = NULL WHERE name = 'ann'")
    await ledger.erasure.erase("admin", "ann")
    assert await collected(desk) == {first.id, second.id}
    assert stored(desk) == 0


async def test_the_scrub_reads_shared_samples_once_while_they_are_sound(desk, ledger):
    first, second, third = await versions(desk, 3)

    async def skipped():
        return dict([await ledger.cohorts.next_to_scrub(0) for _ in range(3)])

    assert await skipped() == {first: 0, second: 8, third: 16}
    await ledger.cohorts.delete("ann", second.id)
    assert await skipped() == {first: 0, third: 8}
    await ledger.cohorts.scrubbed(first.id, "a chunk is lost")
    assert await skipped() == {first: 0, third: 0}


async def test_a_new_version_is_as_overdue_for_the_scrub_as_its_base(desk, ledger):
    [first] = await versions(desk, 1)
    desk.server.sql("UPDATE cohorts SET checked_at = now() - interval '25 h'")
    second = (await complete(ledger, await begin(ledger, first))).facts
    await ledger.cohorts.delete("ann", first.id)
    assert await ledger.cohorts.next_to_scrub(86400) == (second, 0)


async def test_no_race_collects_what_is_needed_and_nothing_stays_in_the_end(desk, ledger, long_deadline):
    made, jobs = await versions(desk, 1), []

    async def append():
        newest = await ledger.cohorts.newest_version("ann", random.choice(made[-3:]).id)
        if newest is None:
            made.append(await desk.cohort())
        elif grown := await complete(ledger, await begin(ledger, newest.facts)):
            made.append(grown.facts)

    async def delete():
        await ledger.cohorts.delete("ann", random.choice(made[-6:]).id, all_versions=random.random() < 0.1)

    async def submit():
        with contextlib.suppress(Refused):
            jobs.append(await desk.job(random.choice(made[-3:])))
        if jobs[2:]:
            await ledger.jobs.cancel("ann", jobs.pop(0).id)

    lost = """SELECT prefix FROM cohorts c, tombstones
        WHERE (state = 'ready' OR id IN (SELECT a FROM jobs WHERE active))
            AND strpos(facts::text, substr(prefix, 9)) > 0 AND starts_with(prefix, 'cohorts/')"""
    for _ in range(80):
        acts = random.sample([append, append, delete, submit, ledger.garbage.collect], 5)
        await asyncio.gather(*(act() for act in acts))
        assert not desk.server.sql(lost)
    assert max(len(each.earlier or ()) for each in made) > 2
    for job in jobs:
        await ledger.jobs.cancel("ann", job.id)
    for each in made:
        await ledger.cohorts.delete("ann", each.id)
    while (gone := await collected(desk)) != await collected(desk):
        pass
    assert gone >= {each.id for each in made} and stored(desk) == 0


@pytest.mark.parametrize("passes", [0, 1], ids=["just deleted", "set aside"])
async def test_a_deleted_versions_table_is_repaired_while_a_later_one_has_its_chunks(desk, ledger, passes):
    first, second = await versions(desk, 2)
    repaired, too_late = await desk.finished(first), await desk.finished(first)
    await ledger.cohorts.delete("ann", first.id)
    for _ in range(passes):
        assert not await collected(desk)
    assert await ledger.tables.reopen((await ledger.tables.segments(repaired))[0]) is None
    await ledger.cohorts.delete("ann", second.id)
    assert "is lost" in await ledger.tables.reopen((await ledger.tables.segments(too_late))[0])
    assert await collected(desk) == {second.id}
    assert [claim.plan.a for claim in await desk.claim()] == [first]


@pytest.mark.parametrize("original", ["stays", "is deleted"])
async def test_after_a_restore_a_filtered_version_returns_with_a_share_of_a_later_one(desk, ledger, original):
    first, second = await versions(desk, 2, shared=True)
    copy = await desk.cohort("bob", "filtered")
    desk.server.sql(f"UPDATE cohorts SET borrowed_from = '{first.id}' WHERE id = '{copy.id}'")
    with connect.short_connection(desk.server.config) as connection:
        reconciling.end_all_access(connection)
    if original == "is deleted":
        await ledger.cohorts.delete("ann", first.id)
    assert not await collected(desk) and not await meaning(ledger, "filtered", "bob")
    desk.server.sql(f"UPDATE cohorts SET shared = true WHERE id = '{second.id}'")
    assert not await collected(desk) and await meaning(ledger, "filtered", "bob") == copy
    desk.server.sql("UPDATE cohorts SET shared = false")
    assert await collected(desk) == {copy.id}


@pytest.mark.parametrize(("samples", "is_offered"), [(8, True), (12, False)], ids=["filtered", "merged"])
async def test_a_merge_is_no_earlier_version_of_what_is_filtered_from_its_grown_parent(
    desk, ledger, samples, is_offered
):
    """N2956."""

    async def derived(parent, samples):
        record = (await ledger.cohorts.find("ann", parent.id))[parent.id]
        upload = await ledger.cohorts.begin("ann", secrets.token_hex(4), samples, 40, BATCH, record)
        facts = CohortFacts(id=upload.id, digest="d" * 64, samples=samples, markers=40, max_square_norm=1)
        return (await ledger.cohorts.complete("ann", facts, PackedLabels({}, b"", b""), None, False)).facts

    first, second = await versions(desk, 2)
    old, new = await derived(first, samples), await derived(second, 16)
    assert await ledger.cohorts.filtered_earlier("ann", new.id) == [(old, True)] * is_offered


@pytest.mark.parametrize("has_a_view", [False, True])
@pytest.mark.parametrize("lost", [0, 1])
async def test_the_chunks_of_a_version_whose_row_was_lost_stay_until_its_heir_goes(
    desk, ledger, lost, has_a_view
):
    """N2918. A view knows its parent's digest, but not that the parent has an heir."""
    made = await versions(desk, 3)
    if has_a_view:
        desk.server.sql(f"""INSERT INTO cohorts (id, user_name, state, samples, markers, size_bytes, facts)
            SELECT 'view', 'ann', 'ready', 1, 40, 0,
                json_build_object('view', json_build_object('parent', facts))
            FROM cohorts WHERE id = '{made[lost].id}'""")
    desk.server.sql(f"DELETE FROM cohorts WHERE id = '{made[lost].id}'")
    with connect.short_connection(desk.server.config) as connection:
        reconciling.keep_shared_chunks(connection)
        assert reconciling.unknown(connection, [f"cohorts/{made[lost].id}"]) == []
    desk.server.sql("DELETE FROM cohorts WHERE id = 'view'")
    await ledger.garbage.collect()
    assert await collected(desk) == set() and await meaning(ledger, "york") == made[2]
    for version in made[2], made[1 - lost]:
        await ledger.cohorts.delete("ann", version.id)
    for _ in range(2):
        await ledger.garbage.collect()
    assert await collected(desk) == {each.id for each in made}
