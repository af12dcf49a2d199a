"""One configuration and one folder of backups, but several incarnations of the ledger."""

import json
import shutil
from collections.abc import Iterator
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import numpy as np
import psycopg
import pytest
import typer
from typer.testing import CliRunner

from kinmul.cli.backup import backup, restore
from kinmul.errors import Corrupt, Refused
from kinmul.ledger import connect
from kinmul.ops.backup import archive
from kinmul.ops.backup.archive import Archive, file_digest
from tests.backup.test_backup import empty_prefix, genotypes, objects, rot
from tests.cluster import Cluster, running, wait_until
from tests.matrices import product

A = genotypes(1)
RUNNING = "('marks', 'members', 'migrations', 'users')"

app = typer.Typer()
app.command()(backup)
app.command()(restore)


class Site:
    def __init__(self, cluster: Cluster, folder: Path) -> None:
        self.cluster, self.folder = cluster, folder

    def run(self, command: str, *options: str) -> dict[str, Any]:
        argv = [command, str(self.folder), "--config", str(self.cluster.dir / "cluster.toml"), "--json"]
        return json.loads(CliRunner().invoke(app, [*argv, *options], catch_exceptions=False).stdout)

    def back_up(self, *options: str) -> str:
        return self.run("backup", *options)["snapshot"]

    def restore(self, *options: str) -> dict[str, Any]:
        return self.run("restore", "--keep-access", *options)

    def refusal(self) -> str:
        with pytest.raises(Refused) as refused:
            self.run("restore")
        return str(refused.value)

    def sql(self, query: str) -> list[Any]:
        with psycopg.connect(connect.dsn(self.cluster.config), autocommit=True) as connection:
            cursor = connection.execute(query)
            return [row[0] for row in cursor] if cursor.description else []

    def rebuild(self) -> None:
        """Leaves the ledger as a new one would be, which is quicker than starting another cluster."""
        tables = f"SELECT tablename FROM pg_tables WHERE schemaname = 'public' AND tablename NOT IN {RUNNING}"
        for table in ("segments", "jobs", *self.sql(tables)):
            self.sql(f"DELETE FROM {table}")
        self.sql("DELETE FROM users WHERE name <> 'admin'")

    def add_user(self, name: str) -> str:
        return self.cluster.connect().add_user(name)

    def users(self) -> set[str]:
        return set(self.sql("SELECT name FROM users")) - {"admin"}

    def snapshots(self) -> set[str]:
        return {folder.name for folder in self.folder.glob("snapshots/[!.]*")}


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with running(workers=3) as started:
        yield started


@pytest.fixture
def site(cluster: Cluster, tmp_path: Path) -> Site:
    fresh = Site(cluster, tmp_path)
    fresh.rebuild()
    return fresh


def test_a_rebuilt_cluster_prunes_nothing_and_its_empty_snapshots_are_passed_over(site: Site) -> None:
    client = site.cluster.connect(site.add_user("ann"))
    job = client.submit(client.upload(A))
    job.result()
    real, stored = site.back_up("--keep", "2"), objects(site.folder)
    site.rebuild()
    empty_prefix(site.cluster, f"tables/{job.id}/")
    empty = [site.back_up("--keep", "2") for _ in range(3)]
    assert site.snapshots() == {real, *empty[1:]} and objects(site.folder) == stored
    assert site.restore()["snapshot"] == real
    assert np.array_equal(client.job(job.id).result()[:], product(A, A))


def test_a_rebuilt_cluster_that_was_used_makes_the_operator_choose(site: Site) -> None:
    site.add_user("ann")
    real = site.back_up()
    site.rebuild()
    site.add_user("newcomer")
    other = site.back_up("--keep", "1")
    site.rebuild()
    message = site.refusal()
    assert real in message and other in message and "--snapshot" in message and not site.users()
    site.restore("--snapshot", real)
    assert site.users() == {"ann"}


def test_a_ledger_restored_from_an_older_snapshot_leaves_the_later_ones(site: Site) -> None:
    site.add_user("ann")
    older = site.back_up()
    site.add_user("bob")
    later = site.back_up()
    site.rebuild()
    site.restore("--snapshot", older)
    branch = [site.back_up("--keep", "1") for _ in range(2)][-1]
    assert site.snapshots() == {older, later, branch}
    site.rebuild()
    message = site.refusal()
    assert later in message and branch in message and older not in message


@pytest.mark.parametrize("latest", ["sound", "damaged"])
def test_an_older_snapshot_gives_back_no_access_that_a_later_one_knows_to_be_withdrawn(
    site: Site, latest: str
) -> None:
    admin, connect = site.cluster.connect(), site.cluster.connect
    tokens = {name: site.add_user(name) for name in ("ann", "bob", "cy", "dan", "eve")}
    ann, eve = connect(tokens["ann"]), connect(tokens["eve"])
    kept, closed, public, deleted = (ann.upload(genotypes(seed)) for seed in range(4))
    left = eve.upload(A)
    ann.add_to_group("ann:lab", "bob")
    for cohort in kept, closed, deleted, left:
        cohort.share_with("bob")
    public.share(), left.share()
    older = site.back_up()

    admin.revoke_user("cy"), admin.revoke_user("eve"), admin.erase_user("eve")
    replacement = admin.replace_token("dan")
    (
        kept.stop_sharing_with("bob"),
        kept.share_with("bob"),
        closed.stop_sharing_with("bob"),
        public.share(False),
        deleted.delete(),
    )
    ann.remove_from_group("ann:lab", "bob")
    site.back_up()
    last = site.back_up()
    if latest == "damaged":
        (site.folder / "snapshots" / last / "users.rows").write_text("rot")
    site.rebuild()
    report = site.restore("--snapshot", older)

    for token in tokens["cy"], tokens["dan"], tokens["eve"], replacement:
        with pytest.raises(Refused):
            connect(token).me()
    assert {cohort.id for cohort in connect(tokens["bob"]).cohorts()} == {kept.id, deleted.id}
    assert site.sql("SELECT user_name FROM group_members") == ["ann"]
    assert site.sql(f"SELECT state FROM cohorts WHERE id = '{left.id}'") == ["ready"]
    assert report["withdrawn"] == {"tokens": 3, "shares": 5, "erased": ["eve"]}
    assert report["unread"] == [f"{last}/users.rows"] * (latest == "damaged")


def test_access_that_was_withdrawn_on_another_branch_stays_withdrawn(site: Site) -> None:
    admin, connect = site.cluster.connect(), site.cluster.connect
    tokens = {name: site.add_user(name) for name in ("ann", "bob", "eve")}
    (cohort := connect(tokens["eve"]).upload(A)).share_with("bob")
    first = site.back_up()
    tokens["bob"] = admin.replace_token("bob")
    second = site.back_up()
    site.rebuild()
    site.restore("--snapshot", first)
    cohort.delete()  # which ends its share without an entry in the log
    admin.revoke_user("ann"), admin.revoke_user("eve"), admin.erase_user("eve")
    site.back_up()
    wait_until(lambda: not site.sql("SELECT id FROM cohorts"), "the cohort to be collected")
    site.rebuild()
    assert site.restore("--snapshot", second)["withdrawn"] == {
        "tokens": 2,
        "shares": 1,
        "erased": ["eve"],
    }
    assert connect(tokens["bob"]).cohorts() == []
    with pytest.raises(Refused):
        connect(tokens["ann"]).me()


@pytest.mark.parametrize("withdrawal", ["unshare", "erase"])
@pytest.mark.parametrize("latest", ["grant", "withdrawal"])
def test_another_branch_does_not_take_back_what_was_granted_after_its_withdrawal(
    site: Site, withdrawal: str, latest: str
) -> None:
    admin, connect = site.cluster.connect(), site.cluster.connect
    bob = connect(site.add_user("bob"))
    ann = connect(site.add_user("ann"))
    again, once = ann.upload(A), ann.upload(genotypes(2))
    again.share_with("bob"), once.share_with("bob")
    first, tokens, snapshots = site.back_up(), {}, {}
    for step in sorted(["grant", "withdrawal"], key=lambda step: step == latest):
        tokens[step] = admin.replace_token("ann")
        ann = connect(tokens[step])
        if step == "grant":
            ann.cohort(again.id).stop_sharing_with("bob")
            ann.cohort(again.id).share_with("bob")
        elif withdrawal == "erase":
            admin.revoke_user("ann"), admin.erase_user("ann")
        else:
            for cohort in again, once:
                ann.cohort(cohort.id).share_with("bob")
                ann.cohort(cohort.id).stop_sharing_with("bob")
        snapshots[step] = site.back_up()
        wait_until(lambda: not site.sql("SELECT id FROM cohorts WHERE state = 'deleted'"), "the collector")
        site.rebuild()
        report = site.restore("--snapshot", snapshots["grant"] if step == latest else first)

    assert {cohort.id for cohort in bob.cohorts()} == ({again.id} if latest == "grant" else set())
    assert report["withdrawn"]["erased"] == ["ann"] * (withdrawal == "erase" and latest != "grant")
    if latest == "grant":
        assert connect(tokens["grant"]).me()
    else:
        with pytest.raises(Refused):
            connect(tokens["grant"]).me()


def test_another_branchs_erasure_spares_what_was_shared_later_with_the_old_token(
    site: Site, tmp_path_factory: pytest.TempPathFactory
) -> None:
    """As after `accept-loss`: the ledger goes back without hearing of the erasure."""
    admin, connect = site.cluster.connect(), site.cluster.connect
    bob, ann = connect(site.add_user("bob")), connect(site.add_user("ann"))
    before, later, public = (ann.upload(genotypes(seed)) for seed in (1, 2, 3))
    before.share_with("bob")
    site.back_up()
    shutil.copytree(site.folder, unaware := tmp_path_factory.mktemp("unaware"), dirs_exist_ok=True)
    admin.revoke_user("ann"), admin.erase_user("ann")
    site.back_up()
    wait_until(lambda: not site.sql("SELECT id FROM cohorts WHERE state = 'deleted'"), "the collector")
    site.rebuild()
    Site(site.cluster, unaware).restore()
    later.share_with("bob"), public.share()
    newest = site.back_up()
    site.rebuild()
    assert site.restore("--snapshot", newest)["withdrawn"]["erased"] == ["ann"]
    assert {cohort.id for cohort in bob.cohorts()} == {later.id, public.id}


def test_another_branchs_unshare_counts_although_ours_has_one_of_the_same_number(site: Site) -> None:
    bob, ann = (site.cluster.connect(site.add_user(name)) for name in ("bob", "ann"))
    (cohort := ann.upload(A)).share_with("bob")
    first, numbers = site.back_up(), "SELECT id FROM audit WHERE action = 'unshare'"
    cohort.stop_sharing_with("bob"), cohort.share_with("bob")
    ours, number = site.back_up(), site.sql(numbers)
    site.rebuild()
    site.restore("--snapshot", first)
    cohort.stop_sharing_with("bob")
    assert site.sql(numbers) == number
    site.back_up()
    site.rebuild()
    assert site.restore("--snapshot", ours)["withdrawn"]["shares"] == 1
    assert bob.cohorts() == []


def test_by_default_no_access_comes_back_and_all_of_it_can_be_granted_again(site: Site) -> None:
    connect = site.cluster.connect
    tokens = {name: site.add_user(name) for name in ("ann", "bob")}
    tokens["boss"] = connect().add_user("boss", admin=True)
    ann = connect(tokens["ann"])
    direct, public = ann.upload(A), ann.upload(genotypes(2))
    (job := ann.submit(direct)).result()
    direct.share_with("bob"), public.share(), job.share_with(ann.add_to_group("lab", "bob"))
    site.back_up()
    site.rebuild()
    report = site.run("restore")

    for token in tokens.values():
        with pytest.raises(Refused):
            connect(token).me()
    assert report["ended"] == {
        "tokens": ["ann", "bob", "boss"],
        "shares": sorted([[direct.id, "bob"], [public.id, "*"], [job.id, "ann:lab"]]),
        "members": [["ann:lab", "bob"]],
    }
    ann, bob = (connect(connect(report["admin_token"]).replace_token(name)) for name in ("ann", "bob"))
    assert bob.cohorts() == [] and bob.groups() == []
    with pytest.raises(Refused):
        bob.job(job.id).result()
    assert {each.subject for each in ann.audit_log() if each.action == "unshare"} == {
        direct.id,
        public.id,
        job.id,
    }
    ann.job(job.id).share_with(ann.add_to_group("lab", "bob"))
    assert np.array_equal(bob.job(job.id).result()[:], product(A, A))


def test_a_restore_prints_the_administrators_token_and_how_to_let_the_others_in(site: Site) -> None:
    site.add_user("ann")
    site.back_up()
    site.rebuild()
    argv = ["restore", str(site.folder), "--config", str(site.cluster.dir / "cluster.toml")]
    said = " ".join(CliRunner().invoke(app, argv, catch_exceptions=False).output.split())
    assert f"KINMUL_TOKEN={site.cluster.token}" in said and "These had it: ann." in said
    assert "`kinmul user token NAME`" in said and "`kinmul share`" in said


@pytest.mark.parametrize("spoil", [rot, lambda path: path.write_bytes(b"")], ids=["flipped", "emptied"])
def test_a_backup_mends_a_damaged_copy_or_names_it_as_lost(site: Site, spoil: Any) -> None:
    cohort = site.cluster.connect().upload(A)
    site.back_up()
    chunk = max(objects(site.folder), key=lambda path: path.stat().st_size)
    sound = chunk.read_bytes()
    spoil(chunk)
    mended = site.back_up("--keep", "1")
    assert chunk.read_bytes() == sound
    spoil(chunk)
    empty_prefix(site.cluster, f"cohorts/{cohort.id}/")
    assert site.run("backup", "--keep", "1")["lost"] == [f"cohorts/{cohort.id}/{chunk.name}"]
    assert mended in site.snapshots()


def test_a_damaged_manifest_stops_a_restore_only_if_it_may_be_the_latest(site: Site) -> None:
    site.add_user("ann")
    first, second, third = (site.folder / "snapshots" / site.back_up() for _ in range(3))
    site.rebuild()
    rot(first / "manifest.json"), rot(third / "manifest.json")
    with pytest.raises(Corrupt, match=third.name):
        site.run("restore")
    shutil.rmtree(third)
    assert site.run("restore")["snapshot"] == second.name


def test_after_a_plain_restore_the_new_ledgers_snapshots_are_the_default(site: Site) -> None:
    site.add_user("ann")
    first = site.back_up()
    site.rebuild()
    site.restore()
    second = site.back_up("--keep", "1")
    site.rebuild()
    assert site.restore()["snapshot"] == second and first in site.snapshots()


def test_a_clock_that_was_ahead_decides_nothing(site: Site, monkeypatch: pytest.MonkeyPatch) -> None:
    class Ahead(datetime):
        @classmethod
        def now(cls, tz: Any = None) -> Any:
            return datetime(2999, 1, 1, tzinfo=UTC)

    site.add_user("ann")
    with monkeypatch.context() as patched:
        patched.setattr(archive, "datetime", Ahead)
        site.back_up()
    site.add_user("bob")
    site.back_up()
    site.rebuild()
    site.restore()
    assert site.users() == {"ann", "bob"}
    with monkeypatch.context() as patched:
        patched.setattr(archive, "datetime", Ahead)
        early = site.back_up()
    last = site.back_up("--keep", "1")
    assert last in site.snapshots() and early not in site.snapshots()


def test_snapshots_that_name_no_ledger_are_neither_pruned_nor_ranked(site: Site) -> None:
    site.add_user("ann")
    old = [site.back_up(), site.back_up()]
    site.rebuild()
    empty = site.back_up()
    site.rebuild()
    for path in site.folder.glob("snapshots/*/manifest.json"):
        fields = json.loads(path.read_text())
        path.write_text(json.dumps({k: v for k, v in fields.items() if k not in ("history", "counts")}))
        path.with_suffix(".blake3").write_text(file_digest(path))
    site.back_up("--keep", "1")
    assert site.snapshots() > {*old, empty}
    message = site.refusal()
    assert all(f"{name}: 1 users" in message for name in old) and empty not in message


def test_a_folder_of_empty_snapshots_is_not_restored_unasked(site: Site) -> None:
    site.back_up()
    assert "empty" in site.refusal()


def test_a_cluster_that_deleted_everything_is_not_fresh_and_its_snapshot_is_not_the_default(
    site: Site,
) -> None:
    cohort = site.cluster.connect().upload(A)
    full = site.back_up()
    cohort.delete()
    wait_until(lambda: not site.sql("SELECT id FROM cohorts"), "the cohort to be collected")
    assert "only into a fresh one" in site.refusal()
    site.back_up()
    site.rebuild()
    assert full in site.refusal()


def test_a_renamed_snapshot_keeps_its_objects(site: Site) -> None:
    cohort = site.cluster.connect().upload(A)
    snapshots = site.folder / "snapshots"
    (snapshots / site.back_up()).rename(snapshots / "published")
    cohort.delete()
    site.back_up("--keep", "1")
    assert objects(site.folder, f"cohorts/{cohort.id}/*")


def test_verifying_names_an_earlier_snapshot_that_has_rotted(site: Site) -> None:
    cohort = site.cluster.connect().upload(A)
    rotten_object = site.back_up()
    cohort.delete()
    rotten_rows = site.back_up()
    assert site.run("backup", "--verify")["damaged"] == []
    objects(site.folder, f"cohorts/{cohort.id}/*")[0].write_text("rot")
    (site.folder / "snapshots" / rotten_rows / "users.rows").write_text("rot")
    assert set(site.run("backup", "--verify")["damaged"]) == {rotten_object, rotten_rows}
    assert site.run("backup", "--verify", "--keep", "1")["damaged"] == []


def test_the_last_copy_of_a_tile_that_the_store_lost_is_not_pruned(site: Site) -> None:
    client = site.cluster.connect()
    job = client.submit(client.upload(A))
    job.result()
    site.back_up()
    copies = objects(site.folder, "tables/*/*")
    site.sql("UPDATE segments SET good = false")  # as a report leaves them when no repair is possible
    site.back_up("--keep", "1")
    assert copies and objects(site.folder, "tables/*/*") == copies


def test_a_tile_that_was_given_up_is_backed_up_or_named(site: Site) -> None:
    client = site.cluster.connect()
    there, gone = (client.submit(client.upload(calls)) for calls in (A, genotypes(2)))
    there.wait(120, archived=True), gone.wait(120, archived=True)
    site.sql("UPDATE segments SET good = false")
    empty_prefix(site.cluster, f"tables/{gone.id}/")
    assert {key.split("/")[1] for key in site.run("backup")["lost"]} == {gone.id}
    assert objects(site.folder, f"tables/{there.id}/*")


def test_a_second_backup_is_refused_while_one_runs(site: Site) -> None:
    with Archive(site.folder).locked(writing=True), pytest.raises(Refused, match="another backup"):
        site.back_up()
