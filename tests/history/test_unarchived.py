from pathlib import Path

from tests.cluster import running
from tests.history import short
from tests.history.record import History, read
from tests.history.unarchived import Round, recomputed, strike

ROUNDS = (
    Round("freeze", 1, "empty disk", others=("coordinator",)),
    Round("freeze", 3, "freeze", read_at_once=True),
    Round("kill", 2, "old disk"),
    Round("kill", 5, "kill", others=("coordinator", "head", "ledger")),
    Round("kill", 5, "empty disk", others=("coordinator",), again=True),
)


def test_every_promise_is_kept_while_the_holders_of_unarchived_tables_are_struck(tmp_path: Path) -> None:
    path, seed = tmp_path / "record.jsonl", 1
    with running(workers=6) as cluster:
        short.record(
            cluster,
            lambda recorder, absent: strike(cluster, recorder, absent, ROUNDS, seed),
            path,
            replicated=False,
            seed=seed,
        )
    short.judge(path)
    assert recomputed(History(read(path))), "no fault took both copies of a tile"
