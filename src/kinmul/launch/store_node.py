"""A store node: one self-contained SeaweedFS."""

import asyncio
import json
import os
import sysconfig
from pathlib import Path

from kinmul.config import Config, Node
from kinmul.errors import KinmulError
from kinmul.launch.children import Children
from kinmul.launch.configure import write_private
from kinmul.store.gateway import Gateway, access_key


def run(config: Config, node: Node, directory: Path) -> None:
    os.umask(0o077)
    directory = directory.resolve()
    (directory / "data").mkdir(parents=True, exist_ok=True)
    secret = config.secrets.store_secret_key
    identities = [
        {"name": name, "credentials": [{"accessKey": key, "secretKey": secret}], "actions": ["Admin"]}
        for name, key in (
            ("service", access_key(config, "service")),
            ("keeper", access_key(config, "keeper")),
        )
    ]
    write_private(directory / "identities.json", json.dumps({"identities": identities}))
    ports = ["s3.port", "s3.port.grpc", "master.port", "master.port.grpc"]
    ports += ["volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc"]
    argv = [
        str(Path(sysconfig.get_path("scripts"), "weed")),
        "-logtostderr",
        "server",
        f"-dir={directory / 'data'}",
        f"-ip={node.host}",
        *(f"-{name}={node.port + offset}" for offset, name in enumerate(ports)),
        "-master.telemetry=false",
        "-master.peers=none",
        "-master.volumeSizeLimitMB=1024",
        "-volume.max=10000",
        "-volume.preStopSeconds=0",
        "-filer",
        "-filer.maxMB=32",
        "-s3",
        "-s3.iam=false",
        "-s3.port.iceberg=0",
        "-s3.port.lance=0",
        f"-s3.config={directory / 'identities.json'}",
    ]
    with Children(directory / "logs") as children:
        weed = children.start("weed", argv, cwd=directory, grace_s=0)
        children.wait_for("the store's first write", lambda: _writes(config, node), weed, timeout_s=120)
        children.watch(weed)


def _writes(config: Config, node: Node) -> bool:
    try:
        asyncio.run(Gateway(config, node, "keeper").put("node/started", b"1"))
    except KinmulError:
        return False
    return True
