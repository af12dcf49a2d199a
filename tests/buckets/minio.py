"""A MinIO on loopback, set up as docs/s3.md says."""

import contextlib
import os
import secrets
import shutil
import subprocess
from pathlib import Path

import httpx

from kinmul.supervision import ports
from tests import logs, needs
from tests.waiting import wait_until

DOMAIN, REGION = "s3.localhost", "eu-north-1"
POLICY = Path(__file__).parents[2] / "deploy/minio-user-policy.json"


class Minio:
    def __init__(self, folder):
        self.folder, self.address = folder, f"127.0.0.1:{next(ports.free_blocks())}"
        self.url, self.password = f"http://{self.address}", secrets.token_hex(12) + "x"

    def mc(self, *words):
        program = Path(shutil.which("minio")).with_name("mc")  # Debian's mc is a file manager
        variables = {"MC_HOST_own": f"http://root:{self.password}@{self.address}", "MC_UPDATE": "off"}
        command = [program, "--config-dir", self.folder / "mc", *words]
        subprocess.run(command, env=os.environ | variables, check=True, timeout=120)

    def bucket(self, change_policy=lambda text: text):
        """Makes a bucket and a user of the same name, and returns kinmul's settings for them."""
        name = f"b{secrets.token_hex(6)}"
        (policy := self.folder / name).write_text(change_policy(POLICY.read_text()).replace("BUCKET", name))
        self.mc("mb", f"own/{name}")
        self.mc("admin", "policy", "create", "own", name, policy)
        self.mc("admin", "user", "add", "own", name, self.password)
        self.mc("admin", "policy", "attach", "own", name, "--user", name)
        return {
            "external.store_endpoint": self.url,
            "external.store_region": REGION,
            "bucket": name,
            "secrets.store_access_key": name,
            "secrets.store_secret_key": self.password,
        }

    def is_ready(self):
        with contextlib.suppress(httpx.TransportError):
            return httpx.get(f"{self.url}/minio/health/cluster", trust_env=False).is_success


@contextlib.contextmanager
def running(folder):
    needs.minio()
    minio = Minio(folder)
    settings = {"UPDATE": "off", "BROWSER": "off", "DOMAIN": DOMAIN, "SITE_REGION": REGION}
    settings |= {"ROOT_USER": "root", "ROOT_PASSWORD": minio.password}
    variables = (
        os.environ | {f"MINIO_{name}": value for name, value in settings.items()} | {"GOMAXPROCS": "2"}
    )
    command = [
        "minio",
        "server",
        "--address",
        minio.address,
        "--certs-dir",
        folder / "certs",
        folder / "data",
    ]
    with (
        logs.watched(folder),
        (folder / "minio.log").open("w") as log,
        subprocess.Popen(command, env=variables, stdout=log, stderr=log) as server,
    ):
        try:
            wait_until(minio.is_ready, "MinIO to start")
            yield minio
        finally:
            server.kill()
