"""The whole service, while its ledger's primary is struck."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import kinmul
from kinmul.bundled.postgres import losses, promotion
from kinmul.ledger.connect import short_connection
from tests.cluster import KINMUL, Cluster, Node, running, wait_until

A = np.random.default_rng(0).integers(0, 3, (600, 900), dtype=np.int8)


def primary_of_a_whole_ledger(cluster: Cluster) -> Node:
    replicas = cluster.role("ledger")
    wait_until(lambda: not any((node.dir / "suspect").exists() for node in replicas), "all to catch up")
    with short_connection(cluster.config, 60) as connection:
        return next(node for node in replicas if connection.info.port in node.ports)


def test_every_accepted_job_finishes_exactly_and_only_once() -> None:
    exact = A.astype(np.int64) @ A.astype(np.int64).T
    with running(workers=3, replicated=True) as cluster, ThreadPoolExecutor(4) as pool:
        client = cluster.connect()
        a = client.upload(A)
        accepted = []
        for strike, mend in ((Node.freeze, Node.thaw), (Node.wipe, Node.restart)):
            primary = primary_of_a_whole_ledger(cluster)
            submissions = [pool.submit(client.submit, a, a, reuse=False) for _ in range(12)]
            submissions[0].result()
            strike(primary)
            accepted += [submission.result() for submission in submissions]
            assert np.array_equal(client.submit(a, a, reuse=False).result()[:], exact)
            mend(primary)
        assert all(np.array_equal(job.result()[:], exact) for job in accepted)
        with short_connection(cluster.config, 60) as connection:
            assert connection.execute("SELECT count(*) FROM jobs").fetchone() == (len(accepted) + 2,)
        assert not any("accept-loss" in log.read_text() for log in cluster.dir.glob("coord*/logs/*.jsonl"))


def test_after_two_lost_disks_nobody_is_answered_until_all_access_has_ended() -> None:
    """N2907. The last disk has every mark, but a revocation that got none may have been on the other two."""
    with running(workers=2, replicated=True) as cluster:
        token, config = cluster.connect().add_user("bob"), cluster.config
        last = primary_of_a_whole_ledger(cluster)
        for node in (*cluster.role("coordinator"), *cluster.role("ledger")):
            node.kill()
        for node in cluster.role("ledger"):
            if node is not last:
                node.wipe()
        for node in (*cluster.role("coordinator"), *cluster.role("ledger")):
            node.restart()
        wait_until(lambda: promotion.awaited_loss(config, losses.operators_etcd(config)), "the election")
        assert promotion.accept_loss(config)  # as if the command were interrupted after its first half

        def refusal() -> str:
            with pytest.raises(kinmul.KinmulError) as refused:
                kinmul.connect(cluster.url, token=token, timeout=3).me()
            return str(refused.value)

        wait_until(lambda: "has gone back" in refusal(), "the service to say why it waits")
        subprocess.run([*KINMUL, "accept-loss", "--config", cluster.dir / "cluster.toml"], check=True)
        wait_until(lambda: "token" in refusal(), "the token to be refused")
        cluster.revive()
