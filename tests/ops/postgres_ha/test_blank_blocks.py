"""N940: a block of a table that reads as zeros, or is cut off, is not taken for an unused one."""

import os

import psycopg
import pytest

from kinmul.bundled.postgres import damage
from kinmul.bundled.postgres.server import Server
from kinmul.ledger import connect
from tests import sound_disks
from tests.ops.ledgers import Ledgers, until
from tests.ops.postgres_ha.test_copying import as_superuser

COPIED = "copied the data from"
ROWS = 25_000


@pytest.mark.parametrize("moment", ["stopped", "running", "read"])
def test_a_standby_that_has_lost_a_block_never_leads_with_it(ledgers: Ledgers, moment: str) -> None:
    primary, damaged, sound = ledgers.roles()
    server, table = Server(ledgers.config, damaged, ledgers.folder(damaged)), f"of_{moment}"
    as_superuser(ledgers, f"CREATE TABLE {table} (n int PRIMARY KEY); GRANT ALL ON {table} TO PUBLIC")
    as_superuser(ledgers, f"INSERT INTO {table} SELECT generate_series(1, 1000)")
    as_superuser(ledgers, f"VACUUM (FREEZE, ANALYZE) {table}")
    as_superuser(ledgers, "CHECKPOINT")
    checkpoint = Server(ledgers.config, primary, ledgers.folder(primary)).last_checkpoint()[0]

    def has_written_all() -> bool:
        as_superuser(ledgers, "CHECKPOINT", damaged)
        return server.last_checkpoint()[0] >= checkpoint

    until("the standby to write its files", has_written_all)
    [heap] = ledgers.ask(f"SELECT pg_relation_filepath('{table}')", primary)
    until("the standby to list the table", lambda: heap in str(damage._listed(server)))
    copies = ledgers.said(damaged).count(COPIED)
    sound_disks.spoiling(damaged.name)
    if moment != "running":
        ledgers.kill(damaged)
    with (server.data / heap).open("r+b") as file:
        os.pwrite(file.fileno(), b"rot" if moment == "read" else bytes(8192), 0)
    if moment == "running":  # it is left as the only candidate
        ledgers.kill(sound)
        as_superuser(ledgers, "CHECKPOINT")
        ledgers.kill(primary)
        until("it to stand for election, and find the damage", server.damage.exists)
    ledgers.revive()
    if moment == "read":  # N941
        with pytest.raises(psycopg.errors.DataCorrupted):
            ledgers.ask(f"SELECT sum(n) FROM {table}", damaged)
    until("a sound copy", lambda: ledgers.said(damaged).count(COPIED) > copies)
    ledgers.await_whole()
    for node in ledgers.roles():
        assert ledgers.ask(f"SELECT sum(n) FROM {table}", node) == [500_500]
    assert not ledgers.lost()


def meet_a_blank_block(ledgers: Ledgers, server: Server, indexed_from: int = 0) -> None:
    """Rows that come in bulk leave PostgreSQL's memory at once, and the lock keeps them out of it."""
    with psycopg.connect(connect.dsn(ledgers.config), user=connect.SUPERUSER, autocommit=True) as link:
        link.execute(f"""BEGIN; CREATE TABLE large (n int, filler text); GRANT ALL ON large TO PUBLIC;
            CREATE INDEX ON large (n) WHERE n >= {indexed_from}""")
        with link.cursor().copy("COPY large FROM STDIN") as copy:
            copy.write("".join(f"{n}\t{'x' * 1000}\n" for n in range(ROWS)))
        link.execute("COMMIT; BEGIN; LOCK large; CHECKPOINT")
        [(heap,)] = link.execute("SELECT pg_relation_filepath('large')")
        until("the table to be listed", lambda: heap in str(damage._listed(server)))
        sound_disks.spoiling(server.node.name)
        with (server.data / heap).open("r+b") as file:
            file.write(bytes(8192))
        with pytest.raises(psycopg.OperationalError):
            link.execute("SELECT filler FROM large WHERE n = 0")
        link.close()  # or it would be asked to commit


def test_a_primary_that_meets_a_blank_block_gives_no_answer_and_no_row_is_lost(ledgers: Ledgers) -> None:
    """N1081."""
    primary, *_ = ledgers.roles()
    copies = ledgers.said(primary).count(COPIED)
    meet_a_blank_block(ledgers, Server(ledgers.config, primary, ledgers.folder(primary)))
    assert until("an answer", lambda: ledgers.ask("SELECT count(filler) FROM large")) == [ROWS]
    until("a sound copy", lambda: ledgers.said(primary).count(COPIED) > copies)
    ledgers.await_whole()
    for node in ledgers.roles():
        assert ledgers.ask("SELECT count(filler) FROM large", node) == [ROWS]
    assert not ledgers.lost()
    as_superuser(ledgers, "DROP TABLE large")


def test_a_standby_starts_although_its_note_of_a_clean_stop_is_junk(ledgers: Ledgers) -> None:
    *_, standby = ledgers.roles()
    ledgers.kill(standby)
    (ledgers.folder(standby) / "data" / "kinmul.stopped").write_bytes(b"\xff" * 16)
    ledgers.revive()
    assert ledgers.ask("SELECT 1", standby) == [1]
