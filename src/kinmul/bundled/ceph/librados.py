"""The calls to Ceph for which it has no command. They run as a process, since they hang while the store does.

python librados.py remember-writes SECONDS
python librados.py list-again BUCKET FOLDER...
python librados.py tell-monitors JSON...
"""

import ctypes
import errno
import os
import struct
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

INDEX_POOL, DATA_POOL = "default.rgw.buckets.index", "default.rgw.buckets.data"
_KEYS_PER_CALL, _REWRITES_AT_ONCE, _REWRITE_S = 1000, 4, 60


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
        pool = self._open(INDEX_POOL)
        body = struct.pack("<BBIQ", 1, 1, 8, int(seconds))  # its version, its oldest reader, its length
        call = b"rgw", b"bucket_set_tag_timeout", body, ctypes.c_size_t(len(body)), None, ctypes.c_size_t(0)
        for shard in self._objects_of(pool):
            _check(self._rados.rados_exec(pool, shard, *call))

    def list_again(self, bucket: str, *folders: str) -> None:
        """Writes each object of these folders again that the bucket's index lacks, which enters it there.

        A write enters the index before it begins, and a deletion leaves it last. The objects are listed
        first, so one that is taken for unlisted by mistake is gone, and cannot be written again.
        """
        unlisted = {name.partition(b"_")[2] for name in self._objects_of(self._open(DATA_POOL))}
        index = self._open(INDEX_POOL)
        for shard in self._objects_of(index):
            unlisted.difference_update(self._keys_in(index, shard))
        keys = [key for key in map(os.fsdecode, unlisted) if key.startswith(folders)]
        with ThreadPoolExecutor(_REWRITES_AT_ONCE) as threads:
            threads.map(_write_again, [bucket] * len(keys), keys)

    def _open(self, name: str) -> ctypes.c_void_p:
        pool = ctypes.c_void_p()
        _check(self._rados.rados_ioctx_create(self._handle, name.encode(), ctypes.byref(pool)))
        return pool

    def _keys_in(self, pool: ctypes.c_void_p, shard: bytes) -> Iterator[bytes]:
        rados, last, more = self._rados, b"", ctypes.c_ubyte(1)
        rados.rados_create_read_op.restype = ctypes.c_void_p
        while more:
            read = ctypes.c_void_p(rados.rados_create_read_op())
            page, key = ctypes.c_void_p(), ctypes.c_char_p()
            asked = last, ctypes.c_uint64(_KEYS_PER_CALL), ctypes.byref(page), ctypes.byref(more), None
            rados.rados_read_op_omap_get_keys2(read, *asked)
            _check(rados.rados_read_op_operate(read, pool, shard, 0))
            while not rados.rados_omap_get_next2(page, ctypes.byref(key), None, None, None) and key.value:
                yield (last := key.value)
            rados.rados_omap_get_end(page)
            rados.rados_release_read_op(read)

    def _objects_of(self, pool: ctypes.c_void_p) -> Iterator[bytes]:
        listing, name = ctypes.c_void_p(), ctypes.c_char_p()
        _check(self._rados.rados_nobjects_list_open(pool, ctypes.byref(listing)))
        while not (result := self._rados.rados_nobjects_list_next(listing, ctypes.byref(name), None, None)):
            yield name.value or b""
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


def _write_again(bucket: str, key: str) -> None:
    """One that fails, as when it has just been deleted, is left to the next comparison."""
    print(f"the bucket's index lacks {key}", flush=True)
    argv = ["radosgw-admin", "object", "rewrite", f"--bucket={bucket}", f"--object={key}"]
    subprocess.run(argv, timeout=_REWRITE_S, check=False)


def _check(result: int, detail: str | None = None) -> None:
    if result < 0:
        raise OSError(-result, os.strerror(-result), detail)


if __name__ == "__main__":
    cluster = _Cluster()
    getattr(cluster, sys.argv[1].replace("-", "_"))(*sys.argv[2:])
    cluster.close()
