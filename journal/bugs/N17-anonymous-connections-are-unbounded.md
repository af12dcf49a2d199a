# N17: Callers without a key can take the store machine's memory

Status: open. Found by a tester.

**How it showed.** 150 connections to the single store each sent a made-up signature for the service `iam`, 9 MiB of a body, and then nothing. The
gateway grew by 1,502 MiB, and still held that 8 s later. With the service `s3` it grew by 3 MiB. Nor does kinmul bound anonymous connections at
Ceph's gateways, at a Ceph node's port for reports, at Ray's ports or at PostgreSQL's; those were not tried.

**Cause.** It seems that for other services than `s3`, SeaweedFS reads up to 10 MiB of a body to hash it before it looks up the key. The bound of
[S11](S11-half-sent-requests.md) covers only coordinators, workers and drivers.

**Fix.** None has been tried. It needs a proxy in front of each such port, which checks the key and bounds the connections that have shown none. A
limit on the gateway's memory would only turn the attack into a crash.

**Test.** `tests/cases/anonymous_connections_fill_the_gateway.py`, which is expected to fail.

**For users.** Anybody who can reach the store's port can make its machine run out of memory, and connections to Ray and PostgreSQL are not bounded either. Let only the cluster and its users reach those ports, and limit connections in a firewall.
