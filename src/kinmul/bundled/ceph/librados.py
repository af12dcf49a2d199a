"""The calls to Ceph for which it has no command. They run as a process, since they hang while the store does.

python librados.py remember-writes SECONDS
python librados.py tell-monitors JSON...
"""

import ctypes
import errno
import os
import struct
import sys
from collections.abc import Iterator

INDEX_POOL = "default.rgw.buckets.index"


def command(action: str, arguments: list[str]) -> list[str]:
    return [sys.executable, "-I", __file__, action, *arguments]


class _Cluster:
    def __init__(self) -> None:
        self._rados, self._handle = ctypes.CDLL("librados.so.2"), ctypes.c_void_p()
        _check(self._rados.rados_create(ctypes.byref(self._handle), None))
        _check(self._rados.rados_conf_read_file(self._handle, None))  # the one that CEPH_CONF names
        _check(self._rados.rados_connect(self._handle))

    def remember_writes(self, seconds: str) -> None:
        """Tells the shards of the bucket's index how long to remember a write under way.

        Ceph forgets one after two minutes. What a frozen gateway finishes later is then in no listing, and
        would never be deleted. This is the call that `radosgw-admin` makes during a check of the index.
        """
        pool = ctypes.c_void_p()
        _check(self._rados.rados_ioctx_create(self._handle, INDEX_POOL.encode(), ctypes.byref(pool)))
        body = struct.pack("<BBIQ", 1, 1, 8, int(seconds))  # its version, its oldest reader, its length
        call = b"rgw", b"bucket_set_tag_timeout", body, ctypes.c_size_t(len(body)), None, ctypes.c_size_t(0)
        for shard in self._objects_of(pool):
            _check(self._rados.rados_exec(pool, shard, *call))
        self._rados.rados_ioctx_destroy(pool)

    def _objects_of(self, pool: ctypes.c_void_p) -> Iterator[bytes | None]:
        listing, name = ctypes.c_void_p(), ctypes.c_char_p()
        _check(self._rados.rados_nobjects_list_open(pool, ctypes.byref(listing)))
        while not (result := self._rados.rados_nobjects_list_next(listing, ctypes.byref(name), None, None)):
            yield name.value
        self._rados.rados_nobjects_list_close(listing)
        if result != -errno.ENOENT:
            _check(result)

    def tell_monitors(self, *orders: str) -> None:
        """Gives the orders in turn, as Ceph's manager would."""
        for order in orders:
            words, why, size = (ctypes.c_char_p * 1)(order.encode()), ctypes.c_void_p(), ctypes.c_size_t()
            call = words, ctypes.c_size_t(1), b"", ctypes.c_size_t(0), None, None
            result = self._rados.rados_mon_command(self._handle, *call, ctypes.byref(why), ctypes.byref(size))
            _check(result, f"{order}: {ctypes.string_at(why, size.value).decode()}")

    def close(self) -> None:
        self._rados.rados_shutdown(self._handle)


def _check(result: int, detail: str | None = None) -> None:
    if result < 0:
        raise OSError(-result, os.strerror(-result), detail)


if __name__ == "__main__":
    cluster = _Cluster()
    getattr(cluster, sys.argv[1].replace("-", "_"))(*sys.argv[2:])
    cluster.close()
