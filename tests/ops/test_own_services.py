"""A cluster on an operator's own PostgreSQL and S3, which kinmul neither starts nor knows the insides of."""

import asyncio

import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from kinmul.ledger import Ledger
from kinmul.ledger.connect import SUPERUSER, dsn
from kinmul.store.client import Store
from tests import matrices
from tests.client.support import run
from tests.cluster import running, wait_until
from tests.ops import ledgers
from tests.store.rig import Stores, fill, unreadable


@pytest.fixture
def own_database(tmp_path):
    """Its owner has no privilege beyond it."""
    (tmp_path / "ledger").mkdir()
    with ledgers.running(config := ledgers.configuration(1), tmp_path / "ledger"):
        with psycopg.connect(make_conninfo(dsn(config), user=SUPERUSER), autocommit=True) as administrator:
            administrator.execute("CREATE ROLE lab LOGIN PASSWORD 'own password'")
            administrator.execute("CREATE DATABASE studies OWNER lab")
        (node,) = config.nodes
        yield make_conninfo(
            host=node.host, port=node.port, dbname="studies", user="lab", password="own password"
        )


@pytest.fixture
def own_s3(tmp_path):
    (tmp_path / "s3").mkdir()
    with Stores.of(tmp_path / "s3", 1, "bucket=genotypes") as stores:
        yield {
            "external.store_endpoint": stores.config.store_urls[0],
            "external.store_authority": stores.authority,
            "bucket": stores.config.bucket,
            "secrets.store_access_key": stores.config.secrets.store_access_key,
            "secrets.store_secret_key": stores.config.secrets.store_secret_key,
        }


def test_a_table_is_made_kept_through_a_restart_and_deleted(own_database, own_s3):
    a, b = matrices.cohort(200, 3000, 1), matrices.cohort(300, 3000, 2)
    with running(workers=2, settings={"external.ledger_dsn": own_database, **own_s3}) as cluster:
        assert {node.role for node in cluster.nodes} == {"head", "coordinator", "worker"}
        client = cluster.connect()
        job = client.submit(client.upload(a), client.upload(b))
        assert (job.result(timeout=100)[:] == matrices.product(a, b)).all()
        run({}, "doctor", "--config", cluster.dir / "cluster.toml")

        cluster.stop()
        cluster.start("--workers", "2")
        job = cluster.connect().job(job.id)
        assert (job.result(timeout=100)[:] == matrices.product(a, b)).all()

        def stored():
            return asyncio.run(Store(cluster.config).keys("tables/"))

        assert stored()
        job.delete()
        wait_until(lambda: not stored(), "the table to leave the bucket")


def test_a_replicated_store_tells_the_operators_database_its_room(own_database, tmp_path):
    def measured():
        with psycopg.connect(own_database) as database:
            return database.execute("SELECT capacity_bytes FROM store_room").fetchone()

    with Stores.of(tmp_path, 3, f"external.ledger_dsn={own_database}") as stores:
        objects = asyncio.run(fill(Store(stores.config), "own", 5))
        assert asyncio.run(unreadable(Store(stores.config), objects)) == []
        asyncio.run((ledger := Ledger(stores.config)).migrate())
        ledger.close()
        assert wait_until(measured, "a measurement")[0] > 0
