"""Inputs, expected answers and sabotage for the tests of the client and the command line."""

import asyncio
import json
import os
import subprocess
from pathlib import Path

import bed_reader
import httpx
import numpy as np
from numpy.typing import NDArray

from kinmul.gateway.signing import Signer
from kinmul.ledger.connect import short_connection
from kinmul.store import keys
from kinmul.store.client import Store, connect
from tests.cluster import KINMUL, Cluster

MISSING = -127


def write_bed(path: Path, calls: NDArray, **properties: list) -> Path:
    """Written by another's library. Samples are called after the file, and all markers are A/G."""
    samples, markers = calls.shape
    defaults = {
        "iid": [f"{path.stem}{number}" for number in range(samples)],
        "sid": [f"rs{number}" for number in range(markers)],
        "chromosome": ["1"] * markers,
        "bp_position": [100 * (number + 1) for number in range(markers)],
        "allele_1": ["A"] * markers,
        "allele_2": ["G"] * markers,
    }
    bed_reader.to_bed(path, np.ascontiguousarray(calls), properties=defaults | properties)
    return path


def overwrite(cluster: Cluster, key: str, data: bytes) -> None:
    """Changes an object in the store, behind the service's back."""
    connect(cluster.config, cluster.config.store_urls[0]).put(key, data, use_multipart=False)


def object_of(cluster: Cluster, job_id: str, tile: int) -> str:
    """The key of the segment or pack that has an archived tile."""
    with short_connection(cluster.config) as ledger:
        query = (
            "SELECT coalesce(pack, digest) FROM segments WHERE job_id = %s AND %s = ANY (tile || following)"
        )
        return keys.table_tile(job_id, ledger.execute(query, [job_id, tile]).fetchone()[0])


def forge(cluster: Cluster, job_id: str, tile: int, stored: bytes, forged: bytes) -> None:
    """Puts other bytes in the place of a tile's, behind the service's back."""
    key = object_of(cluster, job_id, tile)
    whole = bytes(connect(cluster.config, cluster.config.store_urls[0]).get(key).bytes())
    assert stored in whole and forged != stored
    overwrite(cluster, key, whole.replace(stored, forged))


def erase(cluster: Cluster, prefix: str) -> None:
    asyncio.run(Store(cluster.config).delete_prefix(prefix))


def run(env: dict[str, str], *arguments: object, status: int = 0) -> subprocess.CompletedProcess[str]:
    """The `kinmul` command, which must exit with `status` and never with a traceback."""
    command = [*KINMUL, *map(str, arguments)]
    done = subprocess.run(command, env=os.environ | env, capture_output=True, text=True, timeout=300)
    assert done.returncode == status, f"it exited with {done.returncode}: {done.stderr}"
    assert "Traceback" not in done.stderr
    return done


def expired_like(cluster, url):
    """The same gateway's URL for the same thing, rightly signed, whose time has passed."""
    old = httpx.URL(url)
    [node] = [each for each in cluster.config.nodes_of("coordinator") if each.gateway_port == old.port]
    setup = json.loads((cluster.dir / node.name / "run" / "gateway.json").read_text())
    signed = Signer(cluster.config, setup["node_start"]).sign(old.path, old.params["user"], -2)
    return f"{old.scheme}://{old.netloc.decode()}{signed}"
