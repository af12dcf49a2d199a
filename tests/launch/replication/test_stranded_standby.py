from psycopg.conninfo import make_conninfo

from kinmul.ledger import connect
from tests.launch.ledgers import Ledgers


def test_a_standby_too_old_for_the_primarys_log_is_copied_anew(ledgers: Ledgers) -> None:
    _, stranded, _ = ledgers.roles()
    ledgers.kill(stranded)
    with connect.briefly(make_conninfo(connect.dsn(ledgers.config), user=connect.SUPERUSER), 60) as link:
        link.execute("ALTER SYSTEM SET wal_keep_size = 0")
        link.execute("SELECT pg_reload_conf()")
        for _ in range(3):
            link.execute("SELECT pg_switch_wal()")
            ledgers.write()
            link.execute("CHECKPOINT")
    ledgers.revive()
    assert "copying its data anew" in ledgers.said(stranded)
