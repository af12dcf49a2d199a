# N1200: Without `--tls`, a relay at a stopped ledger's port can read and change what coordinators ask

Status: open. Found by a reviewing model.

**How it showed.** A relay between a node and a running ledger read a statement.

**Cause.** The PostgreSQL that comes from PyPI is built without TLS. SCRAM keeps the password from a listener, and a listener that has no ledger behind it
is sent no statement. But one that passes the connection on to a running primary has the session. That takes a replicated ledger, since the only one cannot run while another program has its port.
`kinmul up` keeps other accounts off its ports, so what is left is `kinmul node` with several ledgers on loopback, and `--no-tls`.

**What is left to try.** The distribution's PostgreSQL has TLS, and `--tls` uses it. As a default it would be a further step for `make demo`, and
it cannot read the folders that PostgreSQL 18 has written. A TLS proxy in the ledger's node would do for a single ledger. Replicas would need one at each end.

**Test.** `tests/open_bugs/test_local_strangers.py`, expected to fail.
