"""A cohort's name means one thing, or is refused as ambiguous."""

import asyncio

import pytest

from kinmul.errors import Refused
from kinmul.ledger import Ledger, schema
from kinmul.ledger.database import as_json
from kinmul.ledger.records import cohorts
from kinmul.ledger.records.cohorts import PackedLabels
from kinmul.ledger.records.ownership import JobProgress
from kinmul.planning.plan import CohortFacts, Request
from kinmul.planning.planner import plan
from tests.ledger.desk import Desk, verified
from tests.scheduling import examples


async def meaning(ledger: Ledger, user: str, name: str = "panel") -> str | None:
    try:
        found = await ledger.cohorts.find(user, name)
    except Refused as refusal:
        assert refusal.reason == "bad-input" and "ambiguous" in refusal.message and " c-" in refusal.message
        return "ambiguous"
    return found[name].facts.id if found else None


@pytest.mark.parametrize("ending", ["delete", "rename"])
async def test_a_name_never_returns_to_an_older_cohort(desk: Desk, ledger: Ledger, ending: str) -> None:
    older, newer = [await desk.cohort("ann", "panel", shared=True) for _ in range(2)]
    assert await meaning(ledger, "ann") == await meaning(ledger, "bob") == newer.id
    if ending == "delete":
        await ledger.cohorts.delete("ann", newer.id)
    else:
        await ledger.cohorts.change("ann", newer.id, "other", None)
    assert (await meaning(ledger, "ann"), await meaning(ledger, "bob")) == (None, None)
    assert await meaning(ledger, "ann", older.id) == older.id


async def test_a_name_means_to_others_what_it_means_to_its_owner_or_nothing(
    desk: Desk, ledger: Ledger
) -> None:
    older = await desk.cohort("ann", "panel", shared=True)
    await desk.cohort("ann", "panel")
    assert await meaning(ledger, "bob") is None
    await ledger.cohorts.change("ann", older.id, "panel", None)
    assert await meaning(ledger, "ann") == await meaning(ledger, "bob") == older.id


@pytest.mark.parametrize("ending", ["delete", "unshare"])
async def test_a_shared_name_never_passes_to_another_user(desk: Desk, ledger: Ledger, ending: str) -> None:
    bobs = await desk.cohort("bob", "panel")
    anns = await desk.cohort("ann", "panel", shared=True)
    assert await meaning(ledger, "admin") == anns.id
    await ledger.cohorts.change("bob", bobs.id, None, True)
    assert [await meaning(ledger, user) for user in ("admin", "ann", "bob")] == [
        "ambiguous",
        anns.id,
        bobs.id,
    ]
    if ending == "delete":
        await ledger.cohorts.delete("ann", anns.id)
        await desk.tombstones()
    else:
        await ledger.cohorts.change("ann", anns.id, None, False)
    assert await meaning(ledger, "admin") == "ambiguous"
    await ledger.cohorts.delete("bob", bobs.id)
    assert (await desk.cohort("ann", "panel", shared=True)).id == await meaning(ledger, "admin")


async def test_a_users_own_name_never_passes_to_a_shared_cohort(desk: Desk, ledger: Ledger) -> None:
    own = await desk.cohort("ann", "panel")
    await desk.cohort("bob", "panel", shared=True)
    assert await meaning(ledger, "ann") == own.id
    await ledger.cohorts.delete("ann", own.id)
    await desk.tombstones()
    assert await meaning(ledger, "ann") == "ambiguous"


async def test_a_late_copy_of_a_request_takes_no_name_back(desk: Desk, ledger: Ledger) -> None:
    older, newer = [await desk.cohort("ann", "panel") for _ in range(2)]
    await ledger.cohorts.complete("ann", older, PackedLabels({}, b"", b""), "panel", False)
    assert await ledger.cohorts.change("ann", older.id, "panel", None, revision=0) is None
    assert await meaning(ledger, "ann") == newer.id


async def test_of_uploads_that_end_at_once_one_keeps_the_name(desk: Desk, ledger: Ledger) -> None:
    await asyncio.gather(*(desk.cohort("ann", "panel") for _ in range(8)))
    assert [cohort.name for cohort in await ledger.cohorts.visible("ann")].count("panel") == 1


async def test_a_flood_of_shared_cohorts_does_not_hide_a_users_own(
    desk: Desk, ledger: Ledger, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(cohorts, "LISTED", 2)
    own = await desk.cohort("ann")
    flood = [await desk.cohort("bob", shared=True) for _ in range(3)]
    assert [cohort.facts for cohort in await ledger.cohorts.visible("ann")] == [flood[-1], own]


async def test_an_older_ledger_with_duplicate_names_and_a_running_job_is_migrated(
    desk: Desk, ledger: Ledger, monkeypatch: pytest.MonkeyPatch
) -> None:
    sql, earlier = desk.server.sql, dict(list(schema.scripts().items())[:4])
    sql("DROP SCHEMA public CASCADE; CREATE SCHEMA public")
    with monkeypatch.context() as patch:
        patch.setattr(schema, "scripts", lambda: earlier)
        await ledger.migrate()
    sql("INSERT INTO users VALUES ('ann', false, 'ann'), ('bob', false, 'bob')")
    gone = "c-" + "0" * 20
    for cohort_id, user, name, state in [
        ("old", "ann", "panel", "ready"),
        ("new", "ann", "panel", "ready"),
        ("revived", "ann", "york", "ready"),
        ("deleted", "ann", "york", "deleted"),
        ("usurper", "bob", "york", "ready"),
        ("impostor", "bob", gone, "ready"),
    ]:
        facts = as_json(CohortFacts(id=cohort_id, digest="d", samples=8, markers=40, max_square_norm=160))
        sql(f"""INSERT INTO cohorts (id, user_name, name, state, shared, shared_at, samples, markers,
                size_bytes, facts, label_digests)
            VALUES ('{cohort_id}', '{user}', '{name}', '{state}', true, now(), 8, 40,
                80, '{facts}', '{{}}')""")
    triangle = plan(Request(a=examples.cohort(20_001), b=examples.cohort(20_001)), examples.pool(6))
    assert triangle.symmetric
    sql(f"""INSERT INTO jobs (id, user_name, worded, meant, content, a, b, table_id, transposed, plan,
            stripes, needs, work, size_class, rank, table_bytes, version, state)
        VALUES ('j', 'ann', '', '', '', 'old', 'old', 'j', false, '{as_json(triangle)}', 1, 2, 0, 0, 0, 0, '',
            'running');
        INSERT INTO chunks (job_id, chunk) SELECT 'j', unnest(ARRAY{list(triangle.tiles)})""")

    await ledger.migrate()
    assert [await meaning(ledger, "admin", name) for name in ("panel", gone)] == ["new", None]
    with pytest.raises(Refused, match="ambiguous"):
        await ledger.cohorts.find("admin", "york")
    await ledger.cohorts.delete("ann", "new")
    assert await meaning(ledger, "ann") is None

    [claim] = await desk.claim()
    first, *rest = map(verified, triangle.tiles)
    below_diagonal = verified(triangle.grid[1])
    with pytest.raises(ValueError, match="never committed"):
        await ledger.ownership.commit("j", claim.epoch, [*rest, below_diagonal], JobProgress(), finished=True)
    await ledger.ownership.commit("j", claim.epoch, [first], JobProgress(), finished=True)
