# N17: Callers without a key can take the store machine's memory

Status: fixed. Found by a testing model.

**How it showed.** 150 connections to the single store each sent a made-up signature for the service `iam`, 9 MiB of a body, and then nothing. The
gateway grew by 1,502 MiB, and still held that 8 s later. With the service `s3` it grew by 3 MiB. By the code, a Ceph node also started a thread for
every connection to its port for reports.

**Cause.** It seems that for other services than `s3`, SeaweedFS reads up to 10 MiB of a body to hash it before it looks up the key. None of its
settings bounds that, or its connections. The bound of [S11](S11-half-sent-requests.md) covered only coordinators, workers and drivers.

**Fix.** A small process now holds the single store's S3 port (`ops/seaweed/front.py`), and reaches the gateway through a private socket. It checks the
signature of every request before it passes on a byte of the body, which it does not change. An unsigned request without a body gets the gateway's own
answer, and then loses its connection. The gateway's own port demands a certificate. That process and the port for reports bound anonymous connections as
a coordinator does. The other programs' ports are [N162](N162-other-programs-ports-are-unbounded.md).

**Cost.** Every byte to or from a single store passes through one more process, which also does its TLS. `python -m benchmarks.store` ran three times
before and after, in turn, without TLS. In the median (and the worst run), writes went from 802 MB/s (660) to 760 (675), and reads from 667 (509) to 664 (628).
The node's CPU for a gigabyte read rose from 4.6 s to 5.3, and a write of 50 kB from 7 ms to 8. With TLS, a testing model on a busy machine saw it take 0.53 of its one core for 280 MiB/s of reads.
Of 4,800 TLS connections opened at once and not retried, 810 failed, and none had before, which is fixed as [N195](N195-a-burst-of-tls-connections-is-taken-for-strangers.md). A store node has a ninth port, within the block that it had.
A request may have 16 kB of headers, and one with a body needs a signature of version 4 over the `Host` that arrives.

**Test.** `tests/store/test_front.py`, and `test_strangers_at_the_port_for_reports_get_no_threads` in `tests/store/test_access.py`.
The first case now grows the store by 0 MiB. `test_front.py` passed 5 runs of 5 on a busy machine, and was not run on two pinned cores.
The test of the port for reports was neither repeated nor run without its fix.
