# S2: Another account on the machine gets the administrator's token

Status: fixed. Found by a reviewing model.

**How it showed.** An account that listened on the coordinator's port while the cluster started was sent the administrator's token by `kinmul up`. It
could also write among Ray's sockets, if the node's folder had existed with mode 755.

**Cause.** Without TLS nothing checked who listens. libpq likewise gives the ledger's password to any listener that asks for it in the clear. An
existing folder kept its mode.

**Fix.** Without TLS, `up` and `doctor` begin each connection with a challenge whose answer needs the token and names both ends (`net/proof.py`). `up`
binds the coordinators' ports for as long as it runs, so that only its own account can listen there. Connections to the bundled ledger insist on
SCRAM. A node closes its folder to others, and refuses one that is another account's or everybody's. Ceph's keys were already in private files and on
no command line, but the signature with which the bucket's policy is set covers no body, so the node now sends it only to a listener of its own
account. Not fixed, and only without TLS: whoever takes the port of a node that is down can hear Ray's token, the pool's key, signed requests to the
store, and the token of a user who calls a cluster that `up` does not run.

**Cost.** `GET /healthz` has a new header. Without TLS, `doctor` cannot examine a coordinator of an earlier version, and says so. A node no longer
starts directly in a folder such as `/tmp`, or in another account's.

**Test.** The first six tests of `tests/ops/test_strangers.py`. That the Ceph node uses `ports.is_own` has no test of its own.
The files `test_damage.py` and `test_strangers.py` passed 10 runs of 10, two at a time on a busy machine, but not on two pinned cores.
