# N19: Without TLS, whoever takes a stopped node's port hears secrets

Status: open. Found while S2 was fixed.

**How it showed.** A cluster was stopped, and another program listened at its coordinator's port. A user's next command sent it their token. By the
code, the ports of a stopped head, worker or store node likewise get Ray's token, the pool's key or signed requests; those were not tried.

**Cause.** Without TLS a caller cannot tell who listens. The challenge of [S2](S2-another-account-on-the-machine.md) covers only `up` and `doctor`.

**Fix.** None has been tried. Users' clients and workers could challenge as `up` does, but Ray and S3 have no such step. TLS by default would cover all.

**Test.** `tests/cases/impostor_at_a_stopped_nodes_port.py`, which is expected to fail.

**For users.** Another account on the machine can get a user's token, Ray's token or the pool's key while a node is down. Use `--tls` on any machine that strangers share.
