"""Sharing, deleting and the audit log mean all versions of a cohort, also when requests arrive late."""

import asyncio
import contextlib
import random
import secrets

import pytest
from msgspec.structs import replace

from kinmul.errors import Refused
from kinmul.ledger.access.users import User
from kinmul.ledger.records.cohorts import PackedLabels
from kinmul.planning.plan import ViewOf
from kinmul.protocol.models import OVERTAKEN
from tests.ledger.test_costs import watched
from tests.ledger.test_versions import BATCH, begin, collected, complete, meaning, stored, versions


async def grow(ledger, base):
    return (await complete(ledger, await begin(ledger, base))).facts


async def derive(ledger, user, parent, name=None):
    """A view of one byte, or with a name a copy."""
    found = (await ledger.cohorts.find(user, parent.id))[parent.id]
    upload = await ledger.cohorts.begin(
        user, secrets.token_hex(4), 8, 40, 1, found, choice=None if name else "e 1"
    )
    facts = replace(parent, id=upload.id, earlier=(), **({} if name else {"view": ViewOf(parent, "e")}))
    return (await ledger.cohorts.complete(user, facts, PackedLabels({}, b"", b""), name, False)).facts


async def seen_by(ledger, user):
    return {each.facts.id for each in await ledger.cohorts.visible(user)}


@pytest.mark.parametrize("recipient", ["bob", None])
async def test_a_late_share_of_one_version_does_not_undo_the_unsharing_of_another(desk, ledger, recipient):
    first, second = await versions(desk, 2)
    late = await ledger.users.issue_key()
    await ledger.sharing.unshare("ann", second.id, recipient, await ledger.users.issue_key())
    with pytest.raises(Refused, match=OVERTAKEN):
        await ledger.sharing.share("ann", first.id, "bob", late)
    assert not await seen_by(ledger, "bob")

    late = await ledger.users.issue_key()
    await ledger.sharing.share("ann", second.id, "bob", await ledger.users.issue_key())
    with pytest.raises(Refused, match=OVERTAKEN):
        await ledger.sharing.unshare("ann", first.id, recipient, late)
    assert await seen_by(ledger, "bob") == {second.id}


@pytest.mark.parametrize("public", [False, True])
async def test_nor_does_a_late_change_of_its_share_with_everyone(desk, ledger, public):
    first, second = await versions(desk, 2)
    revision = (await ledger.cohorts.find("ann", first.id))[first.id].revision
    await ledger.cohorts.change("ann", second.id, None, public)
    assert not await ledger.cohorts.change("ann", first.id, None, not public, revision)
    assert await seen_by(ledger, "bob") == ({second.id} if public else set())


@pytest.mark.parametrize("deed", ["append", "rename", "share"])
async def test_a_deletion_that_was_given_up_spares_a_cohort_that_its_owner_went_on_with(desk, ledger, deed):
    [first], late = await versions(desk, 1), await ledger.users.issue_key()
    await {
        "append": lambda: grow(ledger, first),
        "rename": lambda: ledger.cohorts.change("ann", first.id, "release", None),
        "share": lambda: ledger.sharing.share("ann", first.id, "bob"),
    }[deed]()
    before = await seen_by(ledger, "ann")
    with pytest.raises(Refused, match=OVERTAKEN):
        await ledger.cohorts.delete("ann", first.id, all_versions=True, key=late)
    assert await seen_by(ledger, "ann") == before


async def test_both_copies_of_a_deletion_say_that_it_was_done(desk, ledger):
    cohort, key = await desk.cohort(), await ledger.users.issue_key()
    for user, found in ("bob", False), ("ann", True), ("ann", True), ("bob", False):
        assert await ledger.cohorts.delete(user, cohort.id, key=key) == found
    assert not await ledger.cohorts.delete("ann", cohort.id, key=await ledger.users.issue_key())


async def test_both_copies_of_a_jobs_deletion_say_that_it_was_done(desk, ledger):
    job, other = await desk.done(), await desk.done()
    for user, found in ("bob", False), ("ann", True), ("ann", True), ("bob", False):
        assert await ledger.jobs.delete(user, job, "one") == found
    assert not await ledger.jobs.delete("ann", job) and not await ledger.jobs.delete("ann", "j-none", "one")
    assert [await ledger.jobs.delete("ann", job, "two") for _ in range(2)] == [False, False]
    assert await asyncio.gather(*(ledger.jobs.delete("ann", other, "one") for _ in range(3))) == [True] * 3


@pytest.mark.parametrize("deed", ["share", "add_member"])
async def test_a_copy_of_a_refused_change_does_not_say_that_it_was_made(desk, ledger, deed):
    subject = (await desk.cohort()).id if deed == "share" else "ann:lab"
    request = "ann", subject, "cy", await ledger.users.issue_key()
    for refusal in ("'cy'", OVERTAKEN):
        with pytest.raises(Refused, match=refusal):
            await getattr(ledger.sharing, deed)(*request)
        await ledger.users.add(User("cy", False), "cy")


async def test_an_upload_that_was_resumed_is_not_abandoned_by_an_earlier_run(ledger):
    upload, late = await ledger.cohorts.begin("ann", "key", 8, 40, BATCH), await ledger.users.issue_key()
    await ledger.cohorts.begin("ann", "key", 8, 40, BATCH)
    with pytest.raises(Refused, match=OVERTAKEN):
        await ledger.cohorts.delete("ann", upload.id, only_unfinished=True, key=late)
    assert await ledger.cohorts.touch("ann", upload.id)


async def test_a_share_is_taken_back_by_the_id_of_a_deleted_version(desk, ledger):
    first, second = await versions(desk, 2)
    await ledger.sharing.share("ann", second.id, "bob")
    await ledger.cohorts.delete("ann", first.id)
    assert not await ledger.sharing.unshare("bob", first.id, None) and await seen_by(ledger, "bob")
    assert await ledger.sharing.unshare("ann", first.id, "bob") and not await seen_by(ledger, "bob")


async def test_a_colleagues_named_cohort_lasts_while_he_may_read_its_genotypes(desk, ledger):
    [first] = await versions(desk, 1)
    await ledger.sharing.share("ann", first.id, "bob")
    third = await grow(ledger, second := await grow(ledger, first))
    named, unnamed = await derive(ledger, "bob", first, "common"), await derive(ledger, "bob", first)
    its_view, undone = await derive(ledger, "bob", named), await derive(ledger, "bob", third, "undone")
    for version in (first, third):
        await ledger.cohorts.delete("ann", version.id)
    fifth = await grow(ledger, fourth := await grow(ledger, second))
    for _ in range(2):
        assert await seen_by(ledger, "bob") == {each.id for each in (second, fourth, fifth, named, its_view)}
        assert await collected(desk) == {third.id, unnamed.id, undone.id}
    await ledger.sharing.unshare("ann", fifth.id, "bob")
    assert not await seen_by(ledger, "bob")
    assert await collected(desk) >= {named.id, its_view.id}


async def test_a_view_of_an_earlier_version_keeps_no_later_batch(desk, ledger):
    first, second = await versions(desk, 2)
    await derive(ledger, "ann", first)
    await ledger.cohorts.delete("ann", second.id)
    assert await collected(desk) == {second.id}


async def test_the_log_of_a_cohort_has_the_versions_that_were_collected(desk, ledger):
    async def readings(subject):
        asked = {"subject": subject.id, "actor": "bob", "before": None, "limit": 9, "all_versions": True}
        return [entry.subject for entry in await ledger.audit.newest("ann", **asked)]

    first, second = await versions(desk, 2, shared=True)
    await ledger.cohorts.labels("bob", second.id)
    for version in (second, first):
        await ledger.cohorts.delete("ann", version.id)
        assert version.id in await collected(desk)
        assert await readings(first) == await readings(second) == [second.id]


@pytest.mark.parametrize("first", ["the filter", "the copy"])
async def test_no_view_reads_past_a_parent_that_is_copied_meanwhile(desk, ledger, first):
    middle = await derive(ledger, "ann", upload := await desk.cohort())
    found = (await ledger.cohorts.find("ann", middle.id))[middle.id]
    last = replace(middle, id=(await ledger.cohorts.begin("ann", "last", 8, 40, 1, found, choice="e 1")).id)
    steps = [
        ledger.cohorts.complete("ann", last, PackedLabels({}, b"", b""), None, False),
        ledger.views.detach("ann", middle.id, BATCH),
    ]
    for step in steps if first == "the filter" else reversed(steps):
        await step
    readers = {each.facts.id for each in await ledger.cohorts.visible("ann") if each.facts.view}
    assert last.view.parent == upload and readers == (
        {middle.id, last.id} if first == "the filter" else set()
    )


async def test_the_key_of_a_deleted_cohort_takes_room_only_once_its_upload_goes_on(desk):
    cohorts = desk.open(quota_bytes=100).cohorts
    await cohorts.delete("ann", (await cohorts.begin("ann", "key", 8, 40, BATCH)).id)
    late = await cohorts.begin("ann", "key", 8, 40, BATCH)
    other = await cohorts.begin("ann", "other", 8, 40, BATCH)
    with pytest.raises(Refused, match=f"Unfinished uploads hold {BATCH} "):
        await cohorts.touch("ann", late.id)
    await cohorts.delete("ann", other.id)
    for _ in range(2):
        assert await cohorts.touch("ann", late.id) and stored(desk) == BATCH


MANY = """
UPDATE cohorts SET lineage = id, name = NULL;
INSERT INTO cohorts (id, user_name, state, samples, markers, size_bytes, label_digests, base, lineage)
SELECT 'v' || n, 'ann', 'ready', n, 40, 1, '{{}}', id, id FROM cohorts, generate_series(9, {last}) AS n;
UPDATE cohorts c SET facts = json_build_object(
    'id', id, 'digest', '', 'samples', samples, 'markers', 40, 'max_square_norm', 1, 'earlier',
    (SELECT json_agg(json_build_array(id, samples) ORDER BY samples) FROM cohorts WHERE samples < c.samples))
WHERE base IS NOT NULL"""


async def test_many_versions_are_listed_deleted_and_collected_at_a_cost_in_proportion(desk, ledger):
    [first], count = await versions(desk, 1), 400
    desk.server.sql(MANY.format(last=7 + count))
    listed = await ledger.cohorts.visible("ann")
    assert sorted(each.version for each in listed) == list(range(1, count + 1))
    assert {each.facts.first_version for each in listed} == {first.id}
    assert sum(len(each.facts.earlier or ()) for each in listed) < 3 * count
    await ledger.cohorts.change("ann", "v200", "release", None)
    await ledger.cohorts.change("ann", f"v{7 + count}", "york", None)
    async with watched(desk) as (_, meter):
        for last in ("v200", f"v{7 + count}"):
            await ledger.cohorts.delete("ann", last, all_versions=True)
            await ledger.garbage.collect()
    assert meter.above(60 * count) == {}
    assert len(await collected(desk)) == count and stored(desk) == 0


class Model:
    """What the manual says of one cohort. A request may be held back, and is then sent at any later time."""

    def __init__(self, ledger, first, seed):
        self.ledger, self.pick = ledger, random.Random(seed)
        self.made, self.ready, self.given, self.waiting, self.changes = [first], [first], set(), [], 0

    async def step(self):
        deed = self.pick.choice(["append"] * 3 + ["share", "share", "unshare", "close", "delete", "late"])
        if deed == "append":
            self.made.append(grown := await grow(self.ledger, self.ready[-1]))
            self.given |= {grown.id} if self.ready[-1].id in self.given else set()
            self.ready.append(grown)
            self.changes += 1
        elif deed != "late":
            request = deed, self.pick.choice(self.ready), await self.ledger.users.issue_key()
            self.waiting.append((self.changes, request))
            if self.pick.random() < 0.6 and (deed != "delete" or self.ready[1:]):
                await self.confirm(*request)
        elif overtaken := [request for changes, request in self.waiting if changes < self.changes]:
            with contextlib.suppress(Refused):
                await self.send(*self.pick.choice(overtaken[-4:]))

    async def send(self, deed, version, key):
        if deed == "delete":
            return await self.ledger.cohorts.delete("ann", version.id, key=key)
        change = self.ledger.sharing.share if deed == "share" else self.ledger.sharing.unshare
        return await change("ann", version.id, None if deed == "close" else "bob", key)

    async def confirm(self, deed, version, key):
        assert await self.send(deed, version, key)
        self.changes += 1
        self.given = {"share": self.given | {version.id}, "delete": self.given - {version.id}}.get(
            deed, set()
        )
        if deed == "delete":
            self.ready.remove(version)


@pytest.mark.parametrize("seed", range(3))
async def test_readers_quota_and_store_follow_the_confirmed_requests_alone(desk, ledger, seed):
    model = Model(ledger, await desk.cohort(), seed)
    for _ in range(60):
        await model.step()
        kept = {model.ready[-1].id, *(each.id for each in model.ready[-1].earlier or ())}
        assert await seen_by(ledger, "ann") == {each.id for each in model.ready}
        assert await seen_by(ledger, "bob") == model.given
        assert stored(desk) == BATCH * len(kept)
        assert await collected(desk) == {each.id for each in model.made} - kept
    assert await meaning(ledger, model.ready[-1].id) == model.ready[-1]
