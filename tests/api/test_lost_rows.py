"""A result whose rows were lost with a block of the ledger is read as it was, or refused."""

import numpy as np
import psycopg
import pytest

import kinmul
from kinmul.ledger import connect, reconciling
from tests.api.caller import Caller
from tests.cluster import Cluster
from tests.genotypes.writers import study, write


def lose(cluster: Cluster, rows: str) -> None:
    with psycopg.connect(connect.dsn(cluster.config), user=connect.SUPERUSER, autocommit=True) as link:
        link.execute("SET session_replication_role = replica")
        assert link.execute(f"DELETE FROM {rows}").rowcount == 1
    with connect.short_connection(cluster.config) as link:
        reconciling.mend_references(link)


@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize("lost", [(0,), (1,), (0, 1)], ids=["first", "second", "both"])
def test_a_result_whose_sample_ids_were_lost_says_so(cluster: Cluster, ann: Caller, tmp_path, lost):
    """N2921."""
    client, data = cluster.connect(ann.token), study(40, 3000)
    sides = [client.upload(write(data.take(slice(n)), tmp_path / f"{n}.bed")) for n in (30, 40)]
    table, pairs = client.submit(*sides), kinmul.kinship(*sides, client=client, min=0.2, detach=True)
    values, records = table.result()[:, :], pairs.result().read()
    for side in lost:
        lose(cluster, f"cohorts WHERE id = '{sides[side].id}'")
    table, pairs = client.job(table.id), client.job(pairs.id)
    assert np.array_equal(table.result()[:, :], values) and len(records) >= 30
    assert pairs.result().read().tobytes() == records.tobytes()
    for name in lambda: table.result().row_samples, lambda: pairs.result().save(tmp_path / "pairs.kin0"):
        with pytest.raises(kinmul.Refused, match=r"sample IDs of job .* were lost"):
            name()
    assert not (tmp_path / "pairs.kin0").exists()
    for route in "manifest", "pairs", "text", "summary":
        assert "were lost" in ann.http.get(f"/jobs/{pairs.id}/{route}").text


@pytest.mark.filterwarnings("ignore::UserWarning")
def test_no_list_of_pairs_is_served_without_a_lost_segment(cluster: Cluster, ann: Caller):
    """N3120."""
    client, calls = cluster.connect(ann.token), study(1500, 3000).calls
    job = kinmul.kinship(client.upload(np.vstack([calls, calls])), client=client, min=0.4, detach=True)
    job.wait(120, archived=True)
    assert ann.http.get(f"/jobs/{job.id}/text").text.count("\n") > 1500
    with connect.short_connection(cluster.config) as link:
        query = "SELECT tile FROM segments WHERE job_id = %s AND size_bytes > 0"
        (first,), _, *_ = link.execute(query, [job.id])
    lose(cluster, f"segments WHERE job_id = '{job.id}' AND tile = {first}")
    for route in "pairs", "text":
        assert "has lost part of it" in ann.http.get(f"/jobs/{job.id}/{route}").text[:300]
    with pytest.raises(kinmul.Corrupt, match="does not list the tiles"):
        client.job(job.id).result().read()
