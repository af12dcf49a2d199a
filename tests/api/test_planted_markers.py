"""N2954: whatever a user has put into any field leaves every disk once she has deleted it."""

import os
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

import kinmul
from kinmul.ledger import schema
from kinmul.ledger.connect import short_connection
from kinmul.protocol import models
from tests.cluster import running, wait_until
from tests.genotypes.writers import study, write
from tests.store.rig import written

PERIOD_S = 20
MARKER = b"PLANTED"
# Labels and lists are compressed, so the search is for a part of their stored bytes.
PACKED = """SELECT substring(packed FROM 12 FOR 24) FROM (
    SELECT unnest(ARRAY[sample_labels, marker_labels]) FROM cohorts UNION SELECT marker_lists FROM jobs
    ) AS stored (packed) WHERE octet_length(packed) > 100"""


def plant(client, folder):
    """Fills every field but the names of cohorts and groups, which the manual says are kept."""
    data, rng = study(60, 600), np.random.default_rng(0)
    markers = [each._replace(name=f"PLANTED-{rng.bytes(8).hex()}") for each in data.markers]
    data = replace(data, samples=[f"PLANTED-{rng.bytes(8).hex()}" for _ in data.samples], markers=markers)
    first, batch = (
        write(data.take(rows), folder / f"PLANTED-{rows.start}.bed") for rows in (slice(0, 50), slice(50, 60))
    )
    lists = {"weights": rng.uniform(1, 2, 600), "partition": rng.choice(["PLANTED_a", "PLANTED_b"], 600)}
    for option, values in lists.items():
        lines = (f"{marker.name} {value}\n" for marker, value in zip(markers, values, strict=True))
        (path := folder / f"PLANTED-{option}.txt").write_text("".join(lines))
        lists[option] = path
    (listed := folder / "PLANTED-keep.txt").write_text(
        "\n".join(f"f{each} {each}" for each in data.samples[:30])
    )
    herd = client.upload(first)
    grown, kept = client.append(herd, batch, key="PLANTED-batch"), herd.filter(keep=listed)
    upload = models.NewUpload(key="PLANTED-upload", samples=1, markers=4)
    unfinished = client._service.call(models.Upload, "POST", "/uploads", upload)
    jobs = [client.submit(grown, kept, key="PLANTED-job")]
    for _ in "computed", "reused":
        jobs.append(
            kinmul.grm(herd, client=client, read_freq=np.linspace(0.1, 0.9, 600), detach=True, **lists)
        )
        jobs[-1].wait(120)
    jobs[0].wait(120)
    return jobs, grown, unfinished


def holders(cluster, traces):
    """For each trace, the files that have it. Unlike `rglob`, `os.walk` passes over a folder that goes."""
    found = {trace: set() for trace in traces}
    for path in (Path(at, name) for at, _, names in os.walk(cluster.dir) for name in names):
        for _, content in written(path) if path.is_file() else ():
            for trace in filter(content.__contains__, traces):
                found[trace].add(path)
    return found


@pytest.mark.filterwarnings("ignore::UserWarning")
def test_no_disk_keeps_what_a_user_has_deleted_or_what_an_erased_user_had(tmp_path):
    with running(workers=2, settings={"policy.erase_within_s": PERIOD_S}) as cluster:
        admin = cluster.connect()
        ann, bob = (cluster.connect(admin.add_user(name)) for name in ("ann", "bob"))
        (jobs, grown, unfinished), _ = plant(ann, tmp_path), plant(bob, tmp_path)
        with short_connection(cluster.config) as ledger:
            traces = {MARKER, *(bytes(each) for (each,) in ledger.execute(PACKED))}
        assert len(traces) > 4
        wait_until(lambda: all(holders(cluster, traces).values()), "the search to find each trace", PERIOD_S)
        for job in jobs:
            job.delete()
        grown.delete(all_versions=True)
        ann._service.delete(f"/uploads/{unfinished.id}")
        admin.revoke_user("bob")
        admin.erase_user("bob")

        def in_rows():
            """PostgreSQL may compress a row, which the search of the files would then miss."""
            with short_connection(cluster.config) as ledger:
                query = "SELECT '{0}' FROM {0} AS row WHERE strpos(row::text, 'PLANTED') > 0"
                return [
                    row
                    for table in schema.tables(schema.scripts())
                    for row in ledger.execute(query.format(table))
                ]

        wait_until(lambda: not in_rows(), "the ledger's rows to lose the markers", PERIOD_S)
        wait_until(
            lambda: not any(holders(cluster, traces).values()), "every disk to lose them", 3 * PERIOD_S
        )
        with pytest.raises(kinmul.Refused, match="was deleted; choose another key"):
            ann.submit(ann.upload(study(5, 50).calls), key="PLANTED-job")
