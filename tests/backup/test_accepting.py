"""What `accept-loss` does beside making the marks agree, and when a ledger is a copy."""

import asyncio
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import psycopg
import pytest
from msgspec.structs import replace
from psycopg.conninfo import make_conninfo

from kinmul.config import External, Node
from kinmul.coordinator import maintenance
from kinmul.data.chunks import digest
from kinmul.integrity import accepting, agreement, deletions, marks
from kinmul.ledger import connect, reconciling
from kinmul.ledger.connect import short_connection
from kinmul.ops import doctor
from kinmul.ops.backup import transfer
from kinmul.store import keys
from kinmul.supervision import history
from kinmul.supervision.children import NodeFailed
from tests.backup.test_claims import Site, buckets, sites  # noqa: F401 (fixtures)
from tests.backup.test_marks import copy_of, mark
from tests.backup.test_verdicts import scrub_all
from tests.integrity.test_rows import NEW_RUN
from tests.ledger.conftest import desk, server  # noqa: F401 (fixtures)
from tests.ledger.desk import Desk
from tests.ledger.test_own_postgresql import Database


@pytest.fixture
async def site(sites: list[Site]) -> Site:  # noqa: F811
    await sites[0].upload()
    await sites[0].start()
    await mark(sites[0])
    return sites[0]


async def accept(site: Site, **options: bool) -> accepting.Accepted:
    return await asyncio.to_thread(accepting.accept_loss, site.config, **options)


async def go_back(site: Site, role: str) -> None:
    old = await copy_of(site, role)
    await mark(site)
    await old()


@pytest.mark.parametrize(("role", "keep"), [("ledger", False), ("ledger", True), ("store", False)])
async def test_an_old_ledgers_tokens_and_shares_end(site: Site, role: str, keep: bool):
    await site.desk.furnish()
    site.desk.server.sql("UPDATE cohorts SET shared = true")
    access = "SELECT name FROM users WHERE token_hash IS NOT NULL UNION SELECT id FROM cohorts WHERE shared"
    before = set(site.desk.server.sql(access))
    assert "ann" in before
    await go_back(site, role)
    await accept(site, keep_access=keep)
    assert set(site.desk.server.sql(access)) == (set() if role == "ledger" and not keep else before)


async def test_what_a_late_delete_may_still_reach_is_deleted_again(site: Site):
    cohort, job, sql = await site.upload(), await site.unarchived_table(), site.desk.server.sql
    await site.store.put(keys.table_tile(job, "tile"), b"?")
    ready = set(sql("SELECT id FROM cohorts WHERE state = 'ready'"))
    sql(f"INSERT INTO tombstones VALUES ('cohorts/{cohort}'), ('tables/{job}')")
    (slow := site.store).delete_prefix = AsyncMock()
    await maintenance.empty_prefixes(site.desk.ledger, slow)
    sql("DELETE FROM tombstones")
    await go_back(site, "ledger")
    await accept(site)
    assert set(sql("SELECT id FROM cohorts WHERE state = 'ready'")) == ready - {cohort}
    assert sql("SELECT id FROM jobs WHERE deleted") == [job]


@pytest.mark.parametrize("bucket", ["its own", "shared"])
async def test_what_was_stored_in_the_lost_time_is_erased_unless_it_may_be_anothers(site: Site, bucket: str):
    kept, forgotten, sql = await site.upload(), await site.upload(), site.desk.server.sql
    sql(f"DELETE FROM cohorts WHERE id = '{forgotten}'")
    await site.store.put("cohorts/the-operators-own/york.bed", b"?")
    if bucket == "shared":
        await site.store.put(keys.LEDGERS + "another", b"?")
    await go_back(site, "ledger")
    assert (await accept(site)).unknown == [f"cohorts/{forgotten}"]
    await maintenance.empty_prefixes(site.desk.ledger, site.store)
    assert await site.objects(forgotten), "the right disk may yet be found"
    sql("UPDATE tombstones SET due_at = due_at - interval '6 h'")
    await maintenance.empty_prefixes(site.desk.ledger, site.store)
    assert await site.objects(kept) and bool(await site.objects(forgotten)) == (bucket == "shared")


async def test_the_doctor_names_every_cohort_that_an_old_store_lacks(site: Site):
    lost = [await site.upload() for _ in range(7)]
    for cohort in lost:
        await site.store.delete_prefix(keys.chunks_of(cohort))
    await go_back(site, "store")
    await accept(site)
    assert await asyncio.to_thread(list, doctor._scrub(site.config))
    named = await scrub_all(site, scrub_every_s=0)
    assert len(named) == len(lost) and all(cohort in "".join(named) for cohort in lost)
    assert not await asyncio.to_thread(list, doctor._scrub(site.config))


async def test_an_emptied_store_starts_once_its_loss_is_accepted_and_only_once(site: Site, tmp_path: Path):
    where = site.config, site.config.nodes_of("store")[0], tmp_path / "store"
    (down := site.store).keys = AsyncMock(side_effect=marks.Unavailable("no endpoint of the store answered"))
    for _ in range(2):
        history.record(*where)
        with pytest.raises(NodeFailed, match="was emptied"):
            await asyncio.to_thread(agreement.refuse_if_emptied, *where)
        assert "the store is behind" in await marks.accept_loss(site.desk.ledger.marks, down)
        await asyncio.to_thread(agreement.refuse_if_emptied, *where)
        await mark(site)


@pytest.mark.parametrize("cluster", ["the same", "another"])
async def test_a_copy_of_the_ledger_deletes_nothing_until_it_is_said_to_have_moved(
    server,  # noqa: F811
    site: Site,
    cluster: str,
):
    await site.desk.ledger.marks.settle(site.config)
    bucket = replace(site.bucket_of, cluster_id="trial") if cluster == "another" else site.bucket_of
    copy = Site(Desk(Database(server)), bucket)
    await copy.desk.ledger.migrate()
    for table in "migrations", "marks":  # as pg_dump has them
        copy.desk.server.sql(
            f"DELETE FROM {table}; INSERT INTO {table} TABLE {site.desk.server.name}.{table}"
        )
    cohort = await copy.upload()
    await copy.desk.ledger.marks.settle(copy.config)
    with pytest.raises(marks.Mismatch, match="is a copy"):
        await copy.delete(cohort)
    assert await site.objects(cohort) and "is a copy" in await copy.findings() and not await site.findings()

    assert (await accept(copy)) == accepting.Accepted(moved=True)
    await copy.desk.ledger.marks.settle(copy.config)
    assert not await copy.findings() and "gone back" in await site.findings()
    copy.desk.close()


async def test_a_ledger_whose_configuration_changes_step_by_step_is_no_copy(site: Site):
    renewed = replace(site.config, cluster_id="another")
    pooled = replace(renewed, external=replace(renewed.external, ledger_dsn="host=127.0.0.1 port=6432"))
    for config in site.config, renewed, pooled:
        await site.desk.ledger.marks.settle(config)
        assert not await site.findings()


@pytest.mark.parametrize("bucket", ["the same", "another"])
async def test_a_clone_of_the_disk_under_a_copy_of_the_configuration_is_a_copy(site: Site, bucket: str):
    ledger = site.desk.ledger.marks
    await ledger.settle(site.config)
    site.desk.server.sql("UPDATE mark_gaps SET run = 'the original'")
    await ledger.settle(site.config)
    assert not await site.findings()
    cloned = replace(site.config, external=replace(site.config.external, ledger_dsn="host=127.0.0.2"))
    await ledger.settle(cloned if bucket == "the same" else replace(cloned, bucket="trial"))
    assert ("is a copy" in await site.findings()) == (bucket == "the same")
    await ledger.settle(site.config)
    assert not await site.findings()


@pytest.mark.parametrize(
    ("before", "after", "is_copy"),
    [
        ("own", "own standby", False),
        ("own", "standby own", False),
        ("standby own", "own", False),
        ("own standby", "standby own third", False),
        ("original", "original own", True),
        ("original standby", "own standby", True),
    ],
)
async def test_hosts_may_be_listed_beside_the_ledger_but_a_clone_among_them_is_a_copy(
    site: Site, before: str, after: str, is_copy: bool
):
    """Only `own` answers. Earlier versions recorded the list of hosts in the very same way."""
    [own] = connect.addresses(dsn := connect.dsn(site.config))
    ports = {"own": own["port"], "standby": "1", "third": "2", "original": "3"}
    for hosts in before.split(), after.split():
        listed = {"host": ",".join([own["host"]] * len(hosts)), "port": ",".join(map(ports.get, hosts))}
        external = replace(site.config.external, ledger_dsn=make_conninfo(dsn, **listed))
        await site.desk.ledger.marks.settle(replace(site.config, external=external))
        site.desk.server.sql("UPDATE mark_gaps SET run = 'before a restart'")
    assert ("is a copy" in await site.findings()) == is_copy


async def test_what_was_lost_is_known_whatever_the_words_of_the_refusal(site: Site):
    ledger, prepare = site.desk.ledger.marks, AsyncMock()
    (down := site.store).keys = AsyncMock(side_effect=marks.Unavailable("no endpoint of the store answered"))
    await ledger.store_refused("other words")
    assert await marks.accept_loss(ledger, down, prepare) == "other words"
    assert prepare.await_args.args[0].of_store
    site.desk.server.sql("UPDATE marks SET lacking = 'the store is behind the ledger'")  # not by a store node
    with pytest.raises(marks.Unavailable, match="no endpoint"):
        await marks.accept_loss(ledger, down)


async def test_a_copy_of_ups_folder_does_not_get_the_originals_s3(desk: Desk, monkeypatch):  # noqa: F811
    config = replace(desk.server.config, external=External(store_endpoint="http://127.0.0.1:1"))
    await desk.ledger.marks.settle(config)
    monkeypatch.setattr("socket.gethostname", lambda: "another")
    await desk.ledger.marks.settle(config)
    assert (await desk.ledger.marks.position()).is_copy


@pytest.mark.parametrize("new", ["port", "folder", "port and folder"])
async def test_ups_ledger_is_a_copy_only_in_another_folder_on_another_port(desk: Desk, monkeypatch, new: str):  # noqa: F811
    store = Node(name="store-0", role="store", host="127.0.0.1", port=1)
    config = replace(desk.server.config, nodes=(*desk.server.config.nodes, store))
    await desk.ledger.marks.settle(config)
    if "port" in new:
        monkeypatch.setattr("kinmul.ledger.marks._address", lambda _: "127.0.0.1:2")
    if "folder" in new:
        monkeypatch.setattr("socket.gethostname", lambda: "another")
    await desk.ledger.marks.settle(config)
    assert (await desk.ledger.marks.position()).is_copy == (new == "port and folder")


async def test_a_dump_from_before_the_upgrade_is_known_under_a_copy_of_the_configuration(site: Site):
    site.desk.server.sql(NEW_RUN)  # which makes the table anew, as loading a dump does
    await marks.settle(site.desk.ledger.marks, site.store, site.config)
    assert "is a copy" in await site.findings()
    assert (await accept(site)) == accepting.Accepted(moved=True) and not await site.findings()


@pytest.mark.parametrize("is_trial", [False, True])
async def test_a_dump_from_before_the_upgrade_is_known_by_the_cluster_in_its_marks(
    site: Site, is_trial: bool
):
    started = Site(site.desk, replace(site.bucket_of, cluster_id="trial")) if is_trial else site
    await marks.settle(site.desk.ledger.marks, started.store, started.config)
    assert ("is a copy" in await started.findings()) == is_trial


async def test_a_view_of_a_view_goes_with_the_chunks_that_it_reads(site: Site):
    (raw, first, second), sql = [await site.upload() for _ in range(3)], site.desk.server.sql
    sql(f"""UPDATE cohorts SET facts = '{{"view": {{}}}}', parent = '{first}', view_of = '{raw}'
        WHERE id = '{second}'""")
    await deletions.delete(site.store, f"cohorts/{raw}", AsyncMock())
    await go_back(site, "ledger")
    await accept(site)
    assert set(sql("SELECT id FROM cohorts WHERE state = 'deleted'")) == {raw, second}


@pytest.mark.parametrize("then", ["is unshared", "is deleted", "waits too long"])
async def test_what_was_filtered_from_a_colleagues_cohort_waits_for_the_share(site: Site, then: str):
    original, sql = await site.upload(), site.desk.server.sql
    await site.desk.furnish()
    derived = (await site.desk.cohort()).id

    async def is_kept_after(change: str, cohort: str = original) -> bool:
        sql(f"UPDATE cohorts SET {change} WHERE id = '{cohort}'")
        await site.desk.ledger.garbage.collect()
        return sql(f"SELECT state FROM cohorts WHERE id = '{derived}'") == ["ready"]

    assert await is_kept_after("shared = true")
    assert await is_kept_after(f"name = 'study', borrowed_from = '{original}'", derived)
    await go_back(site, "ledger")
    await accept(site)
    assert await is_kept_after("shared = shared")
    if then == "is unshared":
        assert await is_kept_after("shared = true") and not await is_kept_after("shared = false")
    elif then == "is deleted":
        assert not await is_kept_after("state = 'deleted'")
    else:
        assert not await is_kept_after("awaits_share_until = now()", derived)


@pytest.mark.parametrize("snapshot", ["has the share", "has waited too long for it"])
async def test_a_second_restore_gives_a_filtered_cohort_its_time_again(
    sites: list[Site],  # noqa: F811
    site: Site,
    tmp_path: Path,
    snapshot: str,
):
    original, derived, sql = await site.upload(), await site.upload(), site.desk.server.sql
    await site.desk.furnish()
    sql(f"UPDATE cohorts SET shared = true WHERE id = '{original}'")
    borrowed = f"user_name = 'bob', name = 'qc', borrowed_from = '{original}'"
    sql(f"UPDATE cohorts SET {borrowed} WHERE id = '{derived}'")
    [first] = (await site.back_up(tmp_path)).names()
    with short_connection(site.config) as connection:
        reconciling.end_all_access(connection)
    sql(f"UPDATE cohorts SET awaits_share_until = now() WHERE id = '{derived}'")
    [second] = {*(archive := await site.back_up(tmp_path)).names()} - {first}
    chosen = first if snapshot == "has the share" else second
    await transfer.restore(sites[1].config, archive, chosen, despite_damage=False, progress=Mock())
    await sites[1].desk.ledger.garbage.collect()
    assert sites[1].desk.server.sql(f"SELECT state FROM cohorts WHERE id = '{derived}'") == ["ready"]
    assert not await sites[1].desk.ledger.cohorts.find("bob", "qc")


@pytest.mark.parametrize("joins", ["before", "afterwards"])
async def test_a_restore_keeps_a_quarantine(sites: list[Site], tmp_path: Path, joins: str):  # noqa: F811
    original, restored = sites
    await original.upload()
    await original.desk.enrol_holders()
    await original.desk.ledger.members.quarantine("maker", "it answered wrongly", None)
    if joins == "before":
        await restored.desk.enrol_holders()
    await restored.restore(await original.back_up(tmp_path))
    await restored.desk.enrol_holders()
    found = {
        each.name: each.quarantined for each in await restored.desk.ledger.members.all() if each.quarantined
    }
    assert found == {"maker": "it answered wrongly"}


async def test_an_interrupted_backup_leaves_a_private_folder_and_the_earlier_snapshot(
    sites: list[Site],  # noqa: F811
    site: Site,
    tmp_path: Path,
):
    archive = await site.back_up(tmp_path / "backup")
    before = archive.names()
    await site.upload()
    with pytest.raises(InterruptedError), archive.locked(writing=True):
        archive.commit = Mock(side_effect=InterruptedError)
        await transfer.back_up(site.config, archive, progress=Mock())
    assert archive.names() == before and not (tmp_path / "backup").stat().st_mode & 0o077
    await sites[1].restore(archive)
    [cohort] = sites[1].desk.server.sql("SELECT id FROM cohorts")
    assert await sites[1].objects(cohort) == 2


async def test_segments_that_were_packed_in_the_lost_time_are_found(site: Site):
    """N2913. The pack has them in another order than that of their tiles."""
    job, sql = await site.unarchived_table(), site.desk.server.sql
    parts = [b"pairs" * (1 + number) for number in range(site.unarchived())]
    assert len(parts) > 1
    for tile, part in zip(sql("SELECT tile FROM unarchived_segments ORDER BY tile"), parts, strict=True):
        sql(f"UPDATE segments SET digest = '{digest(part)}', size_bytes = {len(part)} WHERE tile = {tile}")
    for pack in b"".join(reversed(parts)), b"of an earlier attempt":
        await site.store.put(keys.table_tile(job, digest(pack)), pack)
    await go_back(site, "ledger")
    await accept(site)
    assert [await site.store.get(keys.table_tile(job, digest(part))) for part in parts] == parts


@pytest.mark.parametrize("table", ["users", "cohorts", "jobs"])
async def test_no_row_refers_to_a_lost_one_afterwards(desk: Desk, table: str):  # noqa: F811
    """N2917. A backup is loaded under the foreign keys."""
    await desk.furnish()
    await desk.enrol_holders()
    job, sql = await desk.done(), desk.server.sql
    await desk.ledger.sharing.add_member("ann", "ann:lab", "bob")
    with psycopg.connect(connect.dsn(desk.server.config), user=connect.SUPERUSER, autocommit=True) as link:
        link.execute(f"SET session_replication_role = replica; DELETE FROM {table}")
    with connect.short_connection(desk.server.config) as link:
        reconciling.mend_references(link)
    definitions = "format('ALTER TABLE %s ADD %s', conrelid::regclass, pg_get_constraintdef(oid))"
    keys = sql(f"SELECT {definitions} FROM pg_constraint WHERE contype = 'f'")
    sql(f"BEGIN; {'; '.join(keys)}; ROLLBACK")
    assert len(keys) > 10 and sql("SELECT id FROM jobs") == [job] * (table != "jobs")
