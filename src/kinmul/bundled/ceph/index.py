"""Tells the shards of the bucket's index, named on the command line, how long to remember a write under way.

Ceph forgets one after two minutes. What a frozen gateway finishes later is then in no listing, and would
never be deleted. Ceph 16 has no setting or command for this, so we make the call that `radosgw-admin` makes
during a check of the index. It runs as a process of its own, since it hangs while the store does.
"""

import ctypes
import os
import struct
import sys

POOL = "default.rgw.buckets.index"
REMEMBER_S = 7 * 24 * 3600  # a write or deletion whose gateway died is miscounted in the quota for as long


def remember_writes(shards: list[str]) -> None:
    rados, cluster, pool = ctypes.CDLL("librados.so.2"), ctypes.c_void_p(), ctypes.c_void_p()
    _check(rados.rados_create(ctypes.byref(cluster), None))
    _check(rados.rados_conf_read_file(cluster, None))  # the one that CEPH_CONF names
    _check(rados.rados_connect(cluster))
    _check(rados.rados_ioctx_create(cluster, POOL.encode(), ctypes.byref(pool)))
    body = struct.pack("<BBIQ", 1, 1, 8, REMEMBER_S)  # its version, the oldest that reads it, and its length
    call = b"rgw", b"bucket_set_tag_timeout", body, ctypes.c_size_t(len(body)), None, ctypes.c_size_t(0)
    for shard in shards:
        _check(rados.rados_exec(pool, shard.encode(), *call))
    rados.rados_ioctx_destroy(pool)
    rados.rados_shutdown(cluster)


def _check(result: int) -> None:
    if result < 0:
        raise OSError(-result, os.strerror(-result))


if __name__ == "__main__":
    remember_writes(sys.argv[1:])
