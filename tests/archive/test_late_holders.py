"""A reader does not wait for a segment's holders, whether they are frozen, dead or on slow links.

The store is down throughout, so nothing but computing a segment again can end these reads.
"""

import contextlib
import itertools
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import httpx
import numpy as np
import pytest
from playwright.sync_api import expect

from kinmul.data.chunks import digest
from kinmul.ledger.connect import short_connection
from kinmul.supervision import ports
from tests import links, matrices, needs
from tests.api.caller import Caller
from tests.api.test_page import browser, page, sign_in  # noqa: F401
from tests.archive.support import (
    A,
    B,
    assert_exact,
    done_but_unarchived,
    one_of_each_kind,
    restart,
    store_down,
    tile_files,
    upload,
)
from tests.cluster import running, wait_until

TABLE = matrices.product(A, B)


@pytest.fixture(scope="module")
def cluster():
    with running(workers=6) as started:
        yield started


@pytest.fixture(scope="module")
def cohorts(cluster):
    return upload(cluster)


def sql(cluster, query, *values):
    with short_connection(cluster.config) as ledger:
        return ledger.execute(query, values).fetchall()


def holders_of(cluster, job):
    """By each segment's first tile."""
    rows = sql(cluster, "SELECT tile, holders FROM unarchived_segments WHERE job_id = %s", job.id)
    return {tile: frozenset(holders) for tile, holders in rows}


def busiest_holders(cluster, job):
    return Counter(holders_of(cluster, job).values()).most_common(1)[0][0]


@contextlib.contextmanager
def frozen(cluster, names):
    for name in names:
        cluster[name].freeze()
    try:
        yield
    finally:
        for name in names:
            cluster[name].thaw()
        cluster.wait_for_state("live")


@contextlib.contextmanager
def killed(cluster, names):
    for name in names:
        cluster[name].kill()
    try:
        yield
    finally:
        restart(cluster, *(cluster[name] for name in names))


@contextlib.contextmanager
def slow(cluster, names, bytes_s=200_000):
    """Gateways reach these workers over slow links. The workers still answer their coordinator promptly."""
    move, first = "UPDATE members SET port = %s WHERE name = %s RETURNING 1", next(ports.free_blocks())
    with contextlib.ExitStack() as stack:
        for near, name in enumerate(names, first):
            [[port]] = sql(cluster, "SELECT port FROM members WHERE name = %s", name)
            stack.enter_context(links.link(near, port, bytes_s))
            sql(cluster, move, near, name)
            stack.callback(sql, cluster, move, port, name)
        yield


@pytest.mark.parametrize("fault", [frozen, slow])
def test_a_table_is_read_while_both_holders_of_a_segment_are_late(cluster, cohorts, fault):
    with store_down(cluster):
        job = done_but_unarchived(cluster, *cohorts)
        table, late, before = job.result(), busiest_holders(cluster, job), holders_of(cluster, job)
        manifest = table.manifest
        with fault(cluster, late):
            assert np.array_equal(table[:], TABLE)
            job.wait(120)
            assert job.result().manifest == manifest
            again = sql(cluster, "SELECT tile FROM unarchived_segments WHERE job_id = %s AND again", job.id)
            assert {tile for tile in before if before[tile] == late} <= {tile for [tile] in again}
    job.wait(120, archived=True)
    wait_until(lambda: not tile_files(*cluster.workers, job=job), "old and new copies to leave the disks")


@pytest.mark.parametrize("fault", [frozen, killed])
def test_every_kind_of_result_is_read_without_half_of_the_pool_and_without_its_cohorts(cluster, fault):
    cohorts = upload(cluster)
    with store_down(cluster):
        expected = one_of_each_kind(cluster, *cohorts)
        held = [holders_of(cluster, each.job).values() for each in expected[:3]]
        half = max(
            map(set, itertools.combinations(cluster.states(), 3)),
            key=lambda names: sum(any(holders <= names for holders in each) for each in held),
        )
        for cohort in cohorts:
            cohort.delete()
        with fault(cluster, half):
            assert_exact(cluster, expected[:3])
            assert any(each.job.report()["epoch"] > 1 for each in expected[:3])


def test_a_reused_and_shared_answer_is_read_by_plain_http_while_its_holders_are_frozen(cluster):
    client, threshold = cluster.connect(), np.quantile(TABLE, 0.999)
    cohorts, token = upload(cluster), client.add_user("colleague")
    with store_down(cluster):
        first = client.above(*cohorts, threshold=threshold)
        first.wait(120)
        job = client.above(*cohorts, threshold=threshold)
        digests = job.result(120).manifest.chunks
        assert job.report()["reused"]
        job.share_with("colleague")
        late, colleague = busiest_holders(cluster, first), Caller(cluster, token)
        first.delete()
        with frozen(cluster, late):
            signed = colleague.ask("POST", f"/jobs/{job.id}/urls", chunks=list(digests))["urls"]
            read = [httpx.get(urls[0], trust_env=False, timeout=100).content for urls in signed]
    assert list(map(digest, read)) == list(digests.values())


def test_holders_that_come_back_first_serve_the_reader_and_the_job_stays_done(cluster, cohorts):
    with store_down(cluster), ThreadPoolExecutor(1) as thread:
        job = done_but_unarchived(cluster, *cohorts)
        table, before = job.result(), holders_of(cluster, job)
        with cluster.holding():
            with frozen(cluster, busiest_holders(cluster, job)):
                reading = thread.submit(lambda: table[:])
                wait_until(lambda: job.report()["repairing"] and job.info.epoch >= 3, "the repair to begin")
            assert np.array_equal(reading.result(), TABLE)
            assert np.array_equal(cluster.connect().job(job.id).result(60)[:], TABLE), "a second reader"
            assert job.report()["state"] == "done" and holders_of(cluster, job) == before
        job.wait(120)
        assert np.array_equal(job.result()[:], TABLE)


def test_new_holders_that_freeze_too_are_passed_as_well(cluster, cohorts):
    with store_down(cluster):
        job = done_but_unarchived(cluster, *cohorts)
        for _ in range(2):
            with frozen(cluster, holders_of(cluster, job)[0]):
                assert np.array_equal(job.result(120)[:], TABLE)
                job.wait(120)


def test_new_holders_that_come_back_empty_are_passed(cluster, cohorts):
    with store_down(cluster):
        job = done_but_unarchived(cluster, *cohorts)
        with frozen(cluster, holders_of(cluster, job)[0]):
            assert np.array_equal(job.result(120)[:], TABLE)
            job.wait(120)
        emptied = [cluster[name] for name in holders_of(cluster, job)[0]]
        with killed(cluster, [each.name for each in emptied]):
            for file in tile_files(*emptied, job=job):
                file.unlink()
        assert np.array_equal(job.result(120)[:], TABLE)


def test_when_every_link_is_slow_a_segment_is_computed_again_ever_more_rarely(cluster, cohorts):
    """To a gateway, its own full link looks just like this."""
    with store_down(cluster):
        job = done_but_unarchived(cluster, *cohorts)
        [[url]] = Caller(cluster).ask("POST", f"/jobs/{job.id}/urls", chunks=[0])["urls"]
        size, epochs = len(httpx.get(url, trust_env=False).content), set()
        query = "SELECT epoch FROM unarchived_segments WHERE job_id = %s AND tile = 0"
        with slow(cluster, list(cluster.states()), size / 6), ThreadPoolExecutor(1) as thread:
            reading = thread.submit(httpx.get, url, trust_env=False, timeout=100)
            wait_until(lambda: epochs.update(sql(cluster, query, job.id)[0]) or reading.done(), "the read")
        assert len(reading.result().content) == size
        # Repairs begin at once, after 4 s and after 12 s at the soonest. The link needs 6 s.
        assert len(epochs - {1}) <= 2


def test_a_slow_reader_has_nothing_computed_again(cluster, cohorts):
    with store_down(cluster):
        job = done_but_unarchived(cluster, *cohorts)
        [[url]] = Caller(cluster).ask("POST", f"/jobs/{job.id}/urls", chunks=[0])["urls"]
        tile, near = httpx.get(url, trust_env=False).content, next(ports.free_blocks())
        with links.link(near, httpx.URL(url).port, len(tile) / 3):
            assert (
                httpx.get(httpx.URL(url).copy_with(port=near), trust_env=False, timeout=100).content == tile
            )
        assert job.report()["epoch"] == 1


@needs.program("chromium")
def test_the_page_draws_a_table_whose_holders_are_frozen(cluster, cohorts, page):  # noqa: F811
    with store_down(cluster):
        job = done_but_unarchived(cluster, *cohorts)
        with frozen(cluster, holders_of(cluster, job)[0]):
            sign_in(page, cluster.token)
            wait_until(lambda: job.report()["epoch"] > 1, "the page to ask for the tiles")
            expect(page.locator(".heat > canvas")).to_have_count(1)
            expect(page.locator("#table .error")).to_have_count(0)
