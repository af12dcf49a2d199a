"""The disk images that other tests cut the power of."""

import os
import subprocess
from pathlib import Path

import pytest

from tests.store.images import mounted


@pytest.mark.parametrize("kind", ["ext4", "xfs"])
def test_an_image_comes_back_though_a_mount_namespace_was_made_meanwhile(tmp_path: Path, kind: str) -> None:
    holding = ["unshare", "--mount", "sh", "-c", "echo; read _"]
    with (
        mounted(tmp_path, kind, 320 * 2**20) as image,
        subprocess.Popen(holding, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder,
    ):
        assert holder.stdout
        assert holder.stdout.readline()
        with (image.point / "synced").open("wb", buffering=0) as file:
            file.write(b"kept")
            os.fsync(file.fileno())
        image.cut_power()
        image.remount()
        assert (image.point / "synced").read_bytes() == b"kept"
        (image.point / "new").write_bytes(b"written")
