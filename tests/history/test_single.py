from pathlib import Path

from tests.history.short import hold_to_the_promises


def test_the_default_cluster_keeps_every_promise_while_every_role_is_struck(tmp_path: Path) -> None:
    hold_to_the_promises(tmp_path / "record.jsonl", replicated=False, seed=1)
