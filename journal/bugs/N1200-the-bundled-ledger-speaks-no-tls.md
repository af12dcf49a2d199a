# N1200: Without `--tls`, a relay at a stopped ledger's port can read and change what coordinators ask

Status: fixed for new clusters. Found by a reviewing model.

**How it showed.** A relay between a node and a running ledger read a statement.

**Cause.** The PostgreSQL that comes from PyPI is built without TLS. SCRAM keeps the password from a listener, and a listener that has no ledger behind it
is sent no statement. But one that passes the connection on to a running primary has the session. That takes a replicated ledger, since the only one cannot run while another program has its port.
`kinmul up` keeps other accounts off its ports, so what is left is `kinmul node` with several ledgers on loopback, and `--no-tls`.

**Fix.** A ledger beyond loopback has TLS even under `--no-tls`, and the only ledger of `kinmul up` has a Unix socket: [the design](../the-ledger-is-not-overheard.md).

**What is left.** A cluster that an earlier version made with `--no-tls` stays in the clear until it is restored into a new one, and `doctor` says so. Ledgers on loopback that `kinmul node` runs still need `--tls` against strangers on that machine.

**Test.** `tests/ops/test_ledger_access.py`. The former expected failure put a relay before a single ledger on loopback, which has no TLS still. The relay now stands before ledgers that are set up as beyond loopback.
