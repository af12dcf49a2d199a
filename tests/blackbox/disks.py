"""A file system of its own for a node, which can be filled, hung and robbed of its power."""

import contextlib
import fcntl
import os
import shutil
import struct
import subprocess
import time

SIZE = 8 << 30  # of a sparse file
SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2  # EXT4_IOC_SHUTDOWN
FREEZE, THAW = 0xC0045877, 0xC0045878


def control(folder, request, argument=0):
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        fcntl.ioctl(descriptor, request, struct.pack("I", argument))
    finally:
        os.close(descriptor)


def unhang(folder):
    with contextlib.suppress(OSError):  # it did not hang
        control(folder, THAW)


def clear(folder):
    """Empties a folder, which may be a mount point."""
    for path in folder.glob("*"):
        shutil.rmtree(path) if path.is_dir() and not path.is_symlink() else path.unlink()


def copy(source, target, sync=True):
    """Makes `target` a copy of `source`. Without `sync`, a power cut may leave all its files empty."""
    target.mkdir(exist_ok=True)
    clear(target)
    subprocess.run(["cp", "-a", f"{source}/.", target], check=True)
    if sync:
        subprocess.run(["sync", "--file-system", target], check=True)


def fill(path):
    """Makes this file take all the room that its disk has left."""
    with contextlib.suppress(OSError), open(path, "ab", buffering=0) as file:
        for size in (1 << 28, 1 << 22, 1 << 12):
            with contextlib.suppress(OSError):
                while True:
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)


class Disk:
    def __init__(self, image, folder):
        """Mounts a new, empty file system on the folder."""
        self.image, self.folder, self._ballast = image, folder, folder / "another-programs-file"
        image.touch()
        os.truncate(image, SIZE)
        subprocess.run(["mkfs.ext4", "-q", "-m0", "-E", "lazy_journal_init=1", image], check=True)
        self._mount()
        clear(folder)

    def _mount(self):
        subprocess.run(["mount", "-o", "loop,noinit_itable", self.image, self.folder], check=True)

    def fill(self):
        fill(self._ballast)

    def make_room(self):
        self._ballast.unlink(missing_ok=True)
        subprocess.run(["sync", "--file-system", self.folder], check=True)

    def hang(self):
        """Every write waits, and so does killing the writer."""
        control(self.folder, FREEZE)

    def unhang(self):
        unhang(self.folder)

    def cut_power(self):
        """What is not yet on the device never gets there. Call `restore_power` once the node is dead."""
        control(self.folder, SHUTDOWN, WITHOUT_FLUSHING)

    def restore_power(self):
        self.unmount()
        self._mount()

    def unmount(self):
        for _ in range(100):
            if subprocess.run(["umount", self.folder], capture_output=True).returncode == 0:
                return
            time.sleep(0.2)
        raise TimeoutError(f"{self.folder} stays busy")
