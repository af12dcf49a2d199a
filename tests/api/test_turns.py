"""One user's requests cannot take all of a coordinator's connections to the ledger."""

from concurrent.futures import ThreadPoolExecutor

from kinmul.ledger.connect import short_connection
from tests.api.caller import Caller
from tests.cluster import Cluster, wait_until

SHARING = "hashtext('kinmul sharing')"
BLOCKED = "SELECT count(DISTINCT pid) FROM pg_locks WHERE NOT granted"


def test_another_user_is_served_while_all_of_one_users_calls_are_slow(
    cluster: Cluster, eve: Caller, bob: Caller
) -> None:
    assert eve.name != bob.name
    with ThreadPoolExecutor(30) as threads, short_connection(cluster.config, 150) as ledger:
        ledger.execute(f"SELECT pg_advisory_lock({SHARING})")

        def blocked() -> int:
            return ledger.execute(BLOCKED).fetchone()[0]

        def flood() -> None:
            while eve.send("DELETE", f"/groups/{eve.name}:any").status_code == 503:
                pass

        floods = [threads.submit(flood) for _ in range(30)]
        wait_until(
            lambda: all(blocked() == 6 and bob.ask("GET", "/cohorts") is not None for _ in range(5)),
            "him to be served while her calls hold six connections",
            30,
        )
    for each in floods:
        each.result()
