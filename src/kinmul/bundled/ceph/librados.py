"""The calls to Ceph for which it has no command. They run as a process, since they hang while the store does.

python librados.py remember-writes SHARD...
python librados.py tell-monitors JSON...
"""

import ctypes
import os
import struct
import sys

INDEX_POOL = "default.rgw.buckets.index"
# A write or deletion whose gateway died is miscounted in the quota for as long.
REMEMBER_S = 10 * 365 * 24 * 3600


def command(action: str, arguments: list[str]) -> list[str]:
    return [sys.executable, "-I", __file__, action, *arguments]


class _Cluster:
    def __init__(self) -> None:
        self._rados, self._handle = ctypes.CDLL("librados.so.2"), ctypes.c_void_p()
        _check(self._rados.rados_create(ctypes.byref(self._handle), None))
        _check(self._rados.rados_conf_read_file(self._handle, None))  # the one that CEPH_CONF names
        _check(self._rados.rados_connect(self._handle))

    def remember_writes(self, shards: list[str]) -> None:
        """Tells the shards of the bucket's index how long to remember a write under way.

        Ceph forgets one after two minutes. What a frozen gateway finishes later is then in no listing, and
        would never be deleted. This is the call that `radosgw-admin` makes during a check of the index.
        """
        pool = ctypes.c_void_p()
        _check(self._rados.rados_ioctx_create(self._handle, INDEX_POOL.encode(), ctypes.byref(pool)))
        body = struct.pack("<BBIQ", 1, 1, 8, REMEMBER_S)  # its version, the oldest that reads it, its length
        call = b"rgw", b"bucket_set_tag_timeout", body, ctypes.c_size_t(len(body)), None, ctypes.c_size_t(0)
        for shard in shards:
            _check(self._rados.rados_exec(pool, shard.encode(), *call))
        self._rados.rados_ioctx_destroy(pool)

    def tell_monitors(self, orders: list[str]) -> None:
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
    actions = {"remember-writes": cluster.remember_writes, "tell-monitors": cluster.tell_monitors}
    actions[sys.argv[1]](sys.argv[2:])
    cluster.close()
