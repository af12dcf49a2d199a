"""Small real filesystems, to fill up or to cut the power of."""

import contextlib
import fcntl
import os
import shutil
import struct
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from tests.waiting import wait_until

SHUTDOWN = 0x8004587D  # EXT4_IOC_SHUTDOWN, and XFS_IOC_GOINGDOWN
WITHOUT_FLUSHING = 2


class Image:
    """A filesystem in a file, whose power can be cut."""

    def __init__(self, root: Path) -> None:
        self.file, self.point = root / "image", root / "mounted"

    def mount(self) -> bool:
        return subprocess.run(["mount", "-o", "loop", self.file, self.point]).returncode == 0

    def cut_power(self) -> None:
        """Whatever is not yet on the device never gets there."""
        folder = os.open(self.point, os.O_RDONLY)
        fcntl.ioctl(folder, SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
        os.close(folder)

    def remount(self) -> None:
        """A mount namespace that was made meanwhile has a copy of the mount, which keeps the old filesystem
        alive, and `mount` would hand that one back. Removing the mount point ends it in every namespace.
        """
        subprocess.run(["umount", self.point], check=True)
        self.point.rmdir()
        self.point.mkdir()
        wait_until(lambda: not self._loop_devices(), "the old filesystem to let go of its device")
        assert self.mount()

    def _loop_devices(self) -> str:
        return subprocess.check_output(["losetup", "--associated", self.file], text=True)


@contextlib.contextmanager
def mounted(root: Path, kind: str, size: int) -> Iterator[Image]:
    if os.geteuid() != 0 or not shutil.which(f"mkfs.{kind}"):
        pytest.skip("mounting a filesystem needs root and `apt-get install e2fsprogs xfsprogs`")
    image = Image(root)
    image.point.mkdir()
    image.file.touch()
    os.truncate(image.file, size)
    subprocess.run([f"mkfs.{kind}", "-q", image.file], check=True)
    if not image.mount():
        pytest.skip(f"this machine cannot mount {kind} on a loop device")
    try:
        yield image
    finally:
        subprocess.run(["umount", "--lazy", image.point], check=True)
        image.file.unlink()
