"""Whatever strikes the primary, another takes over and holds every confirmed commit."""

import asyncio
import contextlib
import signal
import subprocess
import sys

from kinmul.bundled.postgres import leases, patroni
from kinmul.errors import Unavailable
from kinmul.ledger.database import Database
from kinmul.ledger.replicas import durability
from kinmul.supervision.children import alive, send
from tests.ops.ledgers import Ledgers, until
from tests.ops.sick_ledgers import await_trusted


def test_a_killed_primary_is_replaced_and_rejoins(ledgers: Ledgers) -> None:
    primary, *_ = ledgers.roles()
    with ledgers.under_load():
        ledgers.write(20)
        ledgers.kill(primary)
        ledgers.write(20)
    assert not ledgers.lost()
    assert any(primary.name in problem for problem in durability.problems(ledgers.config))

    ledgers.start(primary)
    ledgers.await_whole()
    until("full health", lambda: all("tmpfs" in problem for problem in durability.problems(ledgers.config)))


def test_a_primary_that_restarts_within_its_leases_makes_way(ledgers: Ledgers) -> None:
    primary, *_ = ledgers.roles()
    before, etcd = ledgers.said(primary), ledgers.etcd()
    ledgers.kill(primary)
    for key, value in {leases.PREFIX + primary.name: "data", patroni.LEADER_KEY: primary.name}.items():
        until("etcd", lambda key=key, value=value: etcd.put(key, value) is None)  # leases that never end
    ledgers.start(primary)
    ledgers.await_whole()
    assert "letting the others elect" in ledgers.said(primary).removeprefix(before)
    assert not ledgers.lost()


def test_a_node_ends_the_postgresql_that_outlived_its_supervisor_and_patroni(ledgers: Ledgers) -> None:
    primary, *_ = ledgers.roles()
    family = ledgers.signal(signal.SIGSTOP, primary)
    orphans = [process for process in family if alive(process) and process.name() == "postgres"]
    try:
        send([process for process in family if process not in orphans], signal.SIGKILL)
        ledgers.processes.pop(primary).wait()
        send(orphans, signal.SIGCONT)
        ledgers.start(primary)
        ready = ledgers.folder(primary) / "ready"
        until("it to catch up or exit", lambda: ready.exists() or ledgers.processes[primary].poll())
        assert ready.exists()
        until("the orphans to end", lambda: not any(map(alive, orphans)))
    finally:
        send(orphans, signal.SIGKILL)
    assert not ledgers.lost()


def test_a_frozen_primary_is_replaced_and_confirms_nothing_when_it_thaws(ledgers: Ledgers) -> None:
    primary, *_ = ledgers.roles()
    with ledgers.under_load():
        ledgers.write(20)
        ledgers.signal(signal.SIGSTOP, primary)
        ledgers.write(20)
        ledgers.signal(signal.SIGCONT, primary)
        ledgers.await_whole()
    assert not ledgers.lost()


async def test_a_call_outlasts_a_slow_primary_and_follows_a_frozen_ones_successor(ledgers: Ledgers) -> None:
    primary, *standbys = ledgers.roles()
    await_trusted(ledgers)
    with contextlib.closing(Database(ledgers.config, size=1)) as database:

        async def served_by(sleep_s: float = 0) -> tuple[int, int]:
            asked = f"SELECT inet_server_port() AS port, pg_backend_pid() AS pid FROM pg_sleep({sleep_s})"
            while True:
                with contextlib.suppress(Unavailable):
                    [row] = await database.run(asked, deadline_s=3600)
                    return row["port"], row["pid"]

        assert await served_by() == await served_by(sleep_s=2)
        ledgers.signal(signal.SIGSTOP, primary)
        try:
            port, _ = await asyncio.wait_for(served_by(), 120)
        finally:
            ledgers.signal(signal.SIGCONT, primary)
    assert port in [node.port for node in standbys]
    ledgers.await_whole()


def test_a_primary_that_thaws_just_as_it_is_deposed_loses_no_commit(ledgers: Ledgers) -> None:
    etcd = ledgers.etcd()
    with ledgers.under_load():
        primary, *_ = ledgers.roles()
        await_trusted(ledgers)
        ledgers.signal(signal.SIGSTOP, primary)
        until("its lease to end", lambda: primary.name not in leases.disks(etcd))
        ledgers.signal(signal.SIGCONT, primary)
        ledgers.write(20)
        ledgers.await_whole()
    assert not ledgers.lost()


def test_a_replaced_primary_is_ended_even_while_its_patroni_is_frozen(ledgers: Ledgers) -> None:
    """Thawed, that would take the lock whenever it is free, and the standbys would copy its old data."""
    primary, *_ = ledgers.roles()
    await_trusted(ledgers)
    before = ledgers.said(primary)
    family = [process for process in ledgers.signal(signal.SIGSTOP, primary) if alive(process)]
    servers = [process for process in family if process.name() == "postgres"]
    send([process for process in family if "patroni" not in process.cmdline()], signal.SIGCONT)
    until("etcd", lambda: ledgers.etcd().delete_prefix(patroni.LEADER_KEY) is None)  # as it would be in 20 s
    until("its PostgreSQL to end", lambda: not any(map(alive, servers)))
    ledgers.await_whole()
    said = ledgers.said(primary).removeprefix(before)  # half a minute later, it would be ended as stalled
    assert "another node has been elected" in said or "out of touch" in said
    assert not ledgers.lost()


def test_a_primary_takes_no_free_lock_even_while_its_supervisor_is_frozen(ledgers: Ledgers) -> None:
    primary, *standbys = ledgers.roles()
    await_trusted(ledgers)
    ledgers.signal(signal.SIGSTOP, *standbys)
    _supervisor, *family = ledgers.signal(signal.SIGSTOP, primary)
    servers = [process for process in family if alive(process) and process.name() == "postgres"]
    until("etcd", lambda: ledgers.etcd().delete_prefix(patroni.LEADER_KEY) is None)
    send(family, signal.SIGCONT)
    try:
        until("its PostgreSQL to end", lambda: not any(map(alive, servers)))
    finally:
        ledgers.signal(signal.SIGCONT, primary, *standbys)
    ledgers.await_whole()
    assert not ledgers.lost()


# Patroni's own client takes a lock, and reads it. The lease then ends, as while Patroni is frozen.
RENEWING_LATE = """
import json, os, sys
from kinmul.bundled.postgres import elected_only
from patroni.dcs import get_dcs
elected_only.replace_methods()
etcd = get_dcs(json.load(open(sys.argv[1])) | dict(scope="trial", ttl=60, retry_timeout=60, loop_wait=1))
assert etcd.attempt_to_acquire_leader()
while not (cluster := etcd.get_cluster()).leader:
    pass
print(etcd.update_leader(cluster, None))
etcd._client.call_rpc("/lease/revoke", {"ID": etcd._lease})
print(etcd.update_leader(cluster, None), flush=True)
os._exit(0)
"""


def test_a_lock_that_has_expired_since_it_was_read_is_not_made_anew(ledgers: Ledgers) -> None:
    """N2909."""
    argv = [sys.executable, "-c", RENEWING_LATE, ledgers.folder(ledgers.replicas[0]) / "patroni.yml"]
    assert subprocess.check_output(argv, text=True).split() == ["True", "False"]
    assert "leader" not in ledgers.etcd().read("/kinmul/trial/")


def test_a_primary_with_commits_that_no_standby_has_is_rewound(ledgers: Ledgers) -> None:
    primary, *standbys = ledgers.roles()
    ledgers.cut_off(*standbys)
    ledgers.ask("SET synchronous_commit = local; INSERT INTO facts SELECT generate_series(-50000, -1)")
    ledgers.kill(primary)
    ledgers.signal(signal.SIGCONT, *standbys)
    ledgers.write(5)
    ledgers.start(primary)
    ledgers.await_whole()
    assert ledgers.ask("SELECT count(*) FROM facts WHERE number < 0", primary) == [0]


def test_all_nodes_killed_at_once_come_back_with_every_commit(ledgers: Ledgers) -> None:
    with ledgers.under_load():
        ledgers.write(20)
        ledgers.kill(*ledgers.config.nodes)
        ledgers.start(*ledgers.config.nodes)
        ledgers.await_whole()
    assert not ledgers.lost()


def test_all_nodes_stop_when_asked_and_carry_on_later(ledgers: Ledgers) -> None:
    for group in (ledgers.replicas, ledgers.etcds):
        for node in group:
            ledgers.processes[node].terminate()
        assert [ledgers.processes.pop(node).wait(60) for node in group] == [0, 0, 0]
    ledgers.revive()
    assert not ledgers.lost()


def test_a_primary_that_died_while_sending_its_first_segment_is_replaced(ledgers: Ledgers) -> None:
    """The standbys have heard of a new timeline, and hold only the start of its first segment."""
    primary, *standbys = ledgers.roles()
    etcd = ledgers.etcd()
    (segment,) = ledgers.ask("SELECT pg_walfile_name(pg_current_wal_lsn())")
    timeline, later = int(segment[:8], 16), f"{int(segment[:8], 16) + 1:08X}"
    ledgers.kill(primary)
    for key, value in {leases.PREFIX + primary.name: "data", patroni.LEADER_KEY: primary.name}.items():
        until("etcd", lambda key=key, value=value: etcd.put(key, value) is None)  # no election yet
    ends = [ledgers.ask("SELECT pg_last_wal_receive_lsn() - '0/0'", node)[0] for node in standbys]
    for node in standbys:
        wal, end = ledgers.folder(node) / "data" / "pg_wal", int(max(ends))
        whole = (wal / segment).read_bytes()
        (wal / (later + segment[8:])).write_bytes(whole[:8192].ljust(len(whole), b"\0"))
        history = (wal / f"{segment[:8]}.history").read_text()
        (wal / "draft").write_text(f"{history}\n{timeline}\t{end >> 32:X}/{end % 2**32:X}\tpromoted\n")
        (wal / "draft").rename(wal / f"{later}.history")
    for node in standbys:
        notice = f"new target timeline is {timeline + 1}"
        until("it to notice", lambda node=node, notice=notice: notice in ledgers.said(node, "patroni"))
    until("etcd", lambda: etcd.delete_prefix(leases.PREFIX + primary.name) is None)
    ledgers.write()
    assert not any("PANIC" in ledgers.said(node, "patroni") for node in standbys)
    ledgers.revive()
    assert not ledgers.lost()


def test_a_primary_whose_supervisor_gets_no_processor_is_replaced_and_loses_nothing(ledgers: Ledgers) -> None:
    """N1204."""
    primary, *_ = ledgers.roles()
    with ledgers.under_load():
        ledgers.processes[primary].send_signal(signal.SIGSTOP)
        until("another to lead", lambda: patroni.leader(ledgers.etcd()) not in (None, primary.name))
        ledgers.write(20)
        ledgers.wake(primary)
        ledgers.write(20)
    ledgers.await_whole()
    assert not ledgers.lost()
