"""Until a standby has caught up the primary cannot be replaced, so it must not wait for log that is gone."""

from psycopg.conninfo import make_conninfo

from kinmul.config import Node
from kinmul.ledger import connect
from tests.ops.ledgers import Ledgers

COPYING, KNOWINGLY = "copying its data anew", "the primary's begins at"


def move_on(ledgers: Ledgers, *, keeping: str) -> None:
    with connect.with_deadline(
        make_conninfo(connect.dsn(ledgers.config), user=connect.SUPERUSER), 60
    ) as link:
        link.execute(f"ALTER SYSTEM SET wal_keep_size = '{keeping}'")
        link.execute("SELECT pg_reload_conf()")
        for _ in range(3):
            link.execute("SELECT pg_switch_wal()")
            ledgers.write()
            link.execute("CHECKPOINT")


def said_on_its_return(ledgers: Ledgers, node: Node) -> str:
    before = ledgers.said(node)
    ledgers.revive()
    return ledgers.said(node).removeprefix(before)


def test_a_standby_within_the_primarys_log_keeps_its_data(ledgers: Ledgers) -> None:
    _, behind, _ = ledgers.roles()
    ledgers.kill(behind)
    move_on(ledgers, keeping="512MB")
    assert COPYING not in said_on_its_return(ledgers, behind)


def test_a_standby_too_old_for_the_primarys_log_is_copied_anew(ledgers: Ledgers) -> None:
    _, stranded, _ = ledgers.roles()
    ledgers.kill(stranded)
    move_on(ledgers, keeping="0")
    said = said_on_its_return(ledgers, stranded)
    assert COPYING in said
    assert KNOWINGLY in said


def test_a_standby_that_stalls_for_no_known_reason_is_copied_anew(ledgers: Ledgers) -> None:
    primary, stranded, _ = ledgers.roles()
    ledgers.kill(stranded)
    move_on(ledgers, keeping="0")
    (ledgers.folder(primary) / "data" / "pg_wal" / ("0" * 24)).touch()  # as if its log were whole
    assert COPYING in said_on_its_return(ledgers, stranded)
