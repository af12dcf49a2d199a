"""A rack that is lost with its disks costs no table."""

import numpy as np

from kinmul.ledger.connect import short_connection
from kinmul.protocol.models import Submission
from tests import matrices
from tests.api.caller import Caller
from tests.archive import support
from tests.cluster import running, wait_until


def test_tables_outlast_a_rack_and_the_last_rack_waits_for_the_store():
    with running(6, options=["--racks", "2"]) as cluster, cluster.connect() as client:
        racks = {each.name: each.rack for each in client.workers()}
        assert list(racks.values()) == ["rack-0", "rack-1"] * 3
        a, b = support.upload(cluster)
        with support.store_down(cluster):
            expected = support.one_of_each_kind(cluster, a, b)
            epochs = [each.job.report()["epoch"] for each in expected]
            with cluster.holding():  # so nothing can be computed again
                later = client.submit(a, b, reuse=False)  # while enough workers can witness it
                for node in (lost := cluster.workers[::2]):
                    node.wipe()
                support.assert_exact(cluster, expected[:2])  # the others need the store
            cluster.wait_for_state("down", *lost)
            answer = Caller(cluster).send("POST", "/users", name="unconfirmed")
            assert answer.status_code == 503 and "neither the store nor enough workers" in answer.text
            wait_until(lambda: (now := later.report())["stripes_done"] == now["stripes"], "all its stripes")
            assert later.report()["state"] == "running", "its only copies are in one rack"
        with cluster.holding():
            assert np.array_equal(later.result(120)[:], matrices.product(support.A, support.B))
            for each in expected:
                each.job.wait(120, archived=True)
            support.assert_exact(cluster, expected)
        assert [each.job.report()["epoch"] for each in expected] == epochs, "none was reopened"
        client.add_user("confirmed")  # by the store, since the rack is still away


def test_a_table_that_was_made_in_one_rack_is_done_without_the_store_once_it_has_reached_another():
    with running(6, options=["--racks", "2"]) as cluster, cluster.connect() as client:
        first, second = cluster.workers[1::2], cluster.workers[::2]
        a, b = support.upload(cluster)
        with support.store_down(cluster):
            with cluster.holding():
                job = client.submit(a, b, reuse=False)  # while enough workers can witness it
                for node in second:
                    node.kill()
                cluster.wait_for_state("down", *second)
            wait_until(lambda: "the archive" in (job.report()["waiting_for"] or ""), "all its tiles")
            support.restart(cluster, *second)
            job.wait(120)
            epoch = job.report()["epoch"]
            for node in first:
                node.wipe()
            with cluster.holding():  # so nothing can be computed again
                assert np.array_equal(job.result(120)[:], matrices.product(support.A, support.B))
        with cluster.holding():
            job.wait(120, archived=True)
        assert job.report()["epoch"] == epoch, "it was not reopened"
        wait_until(lambda: not support.tile_files(*second, job=job), "the copies to be released")


def test_pairs_that_were_checked_in_their_makers_rack_are_done_without_the_store_and_outlast_that_rack():
    """R2621. A sampled job is checked in any rack, and a lone spare shares its rack with some maker."""
    calls = matrices.cohort(1500, 4000, 3)
    others = np.random.default_rng(0).permutation(calls)  # so that every tile has pairs
    table = matrices.product(calls, others)
    least = int(np.sort(table, axis=None)[-1200])
    large = [(row, column, table[row, column]) for row, column in np.argwhere(table >= least)]
    with running(6, options=["--racks", "2"]) as cluster, cluster.connect() as client:
        racks = {each.name: each.rack for each in client.workers()}
        a, b = client.upload(calls), client.upload(others)
        client.submit(a, b).wait(120, archived=True)  # so that the workers have the rows
        with cluster.holding():
            options = {"screen": "sampled", "reuse": False, "p": 2, "q": 2, "workers": 5}
            job = client.submit_request(Submission(a=a.id, b=b.id, reducer="above", minimum=least, **options))
            [store] = cluster.role("store")
            store.kill()
        job.wait(120)
        with short_connection(cluster.config) as ledger:
            rows = ledger.execute("SELECT holders FROM unarchived_segments WHERE job_id = %s", [job.id])
            held = [[racks[name] for name in holders] for (holders,) in rows]
        assert all(len(set(each)) == 2 for each in held)
        [checked_in, *_] = [each[0] for each in held if each[0] == each[1]]
        epoch = job.report()["epoch"]
        with cluster.holding():  # so nothing can be computed again
            for node in cluster.workers:
                if racks[node.name] == checked_in:
                    node.wipe()
            store.restart()
            job.wait(120, archived=True)
            assert job.result(120).read().tolist() == large
        assert job.report()["epoch"] == epoch, "it was not reopened"
        left = [node for node in cluster.workers if racks[node.name] != checked_in]
        wait_until(lambda: not support.tile_files(*left, job=job), "the copies to be released")
