"""N912: deleted sample IDs leave every file of every ledger node."""

import contextlib
from collections import Counter

import pytest

from kinmul.ops import configure
from tests.ops.ledgers import configuration, running, until

IDS = {"cohorts": "PATIENT-7", "id_blocks": "PATIENT-8", "jobs": "PATIENT-9"}
PERIOD_S = 40


@pytest.mark.parametrize("replicas", [1, 3])
def test_deleted_rows_leave_the_ledgers_files(tmp_path, replicas):
    def nodes_by_name():
        """In one pass, since a table that is rewritten meanwhile is missed with all its names."""
        found = set()
        for file in *tmp_path.glob("*/data/pg_wal/0*"), *tmp_path.glob("*/data/base/*/*"):
            with contextlib.suppress(FileNotFoundError):
                node, content = file.relative_to(tmp_path).parts[0], file.read_bytes()
                found |= {(name, node) for name in (*IDS.values(), "KEPT") if name.encode() in content}
        return Counter(name for name, _ in found)

    config = configure.with_settings(configuration(replicas), [f"policy.erase_within_s={PERIOD_S}"])
    with running(config, tmp_path) as ledgers:
        for table, name in IDS.items():
            ledgers.ask(f"CREATE TABLE {table} AS SELECT unnest(ARRAY['{name}', 'KEPT'])::bytea AS iid")
            ledgers.ask(f"ALTER TABLE {table} ADD PRIMARY KEY (iid)")
            ledgers.ask(f"ANALYZE {table}")
        until("all to have them", lambda: nodes_by_name()[IDS["jobs"]] == replicas)
        for table in IDS:
            ledgers.ask(f"DELETE FROM {table} WHERE iid <> 'KEPT'")
        until("all to have only the others", lambda: nodes_by_name() == {"KEPT": replicas}, 2 * PERIOD_S)
