"""The ID of what was deleted never comes back, and the bucket is cleared of whatever is written under it."""

from pathlib import Path

import pytest

from kinmul.coordinator.maintenance import OrphanScan
from kinmul.ledger import Ledger
from kinmul.ledger.database import Database
from kinmul.store.client import Store
from tests.ledger.desk import Desk
from tests.store.rig import Stores


async def test_late_copies_of_the_calls_that_made_an_upload_and_a_job_bring_back_no_id(
    desk: Desk, ledger: Ledger, monkeypatch: pytest.MonkeyPatch
):
    cohort, calls, run = await desk.cohort(), [], Database.run

    async def noting(*arguments, **options):
        calls.append(arguments)
        return await run(*arguments, **options)

    with monkeypatch.context() as patched:
        patched.setattr(Database, "run", noting)
        upload, job = await ledger.cohorts.begin("ann", "key", 1, 1, 1), await desk.job(cohort)
    await ledger.cohorts.delete("ann", upload.id)
    await ledger.jobs.delete("ann", job.id)
    desk.server.sql("UPDATE jobs SET deleted_at = deleted_at - interval '2 days'")
    assert await desk.tombstones() >= {f"cohorts/{upload.id}", f"tables/{job.id}"}
    for arguments in calls:
        await run(*arguments)
    assert {upload.id, job.id} & set(
        desk.server.sql("SELECT id FROM cohorts UNION SELECT id FROM jobs")
    ) == set()


@pytest.mark.parametrize("keys_per_page", [1, 4, 1000])
async def test_one_round_of_the_orphan_scan_finds_every_late_write(
    desk: Desk, ledger: Ledger, tmp_path: Path, keys_per_page: int
):
    prefixes = [
        f"{parent}/{number:020x}" for parent in ("cohorts", "staging", "tables") for number in range(4)
    ]
    deleted, kept = prefixes[1::2], prefixes[::2]
    desk.server.sql(f"INSERT INTO tombstones SELECT unnest(ARRAY{deleted}), 25, 'infinity'")
    with Stores.of(tmp_path, 1) as stores:
        store, scan = Store(stores.config), OrphanScan(keys_per_page)
        for key in (f"{prefix}/{name}" for prefix in prefixes for name in range(3)):
            await store.put(key, b"?")
        while await scan.sweep_page(ledger, store):
            pass
        left = [key for key in await store.keys("") if not key.startswith("probes/")]
    assert left == [f"{prefix}/{name}" for prefix in kept for name in range(3)]
