# N19: Without TLS, whoever takes a stopped node's port hears secrets

Status: fixed. Found while S2 was fixed.

**How it showed.** A cluster was stopped, and another program listened at its coordinator's port. A user's next command sent it their token. At the
ports of a dead head, Ray's nodes and the coordinators spoke in the clear, and so gave Ray's token and the pool's key.

**Cause.** Without TLS a caller cannot tell who listens. The challenge of [S2](S2-another-account-on-the-machine.md) covered only `up` and `doctor`.

**Fix.** The client, and so every command, now begins each connection with a challenge whose answer takes the token's hash (`net/proof.py`). The
answer names both ends as the coordinator sees them. If they are not the caller's, something stands between. That is refused at a coordinator's own
address, and on the caller's machine if the kernel says that a stranger's account holds it (`net/owners.py`). Anything else is taken for the user's proxy.
The bundled Ray and the drivers always use mutual TLS, with an authority derived from the pool's key if the cluster has no other. The ledger's password
was already safe, by SCRAM. `up` also keeps other accounts off the ports of the workers and of a single store. What remains is [N161](N161-an-impostor-hears-signed-requests.md).

**Cost.** One more round trip for each new connection without TLS, and one more call to the ledger when a coordinator first meets a token. Such a client
cannot use an earlier coordinator, and nodes of the two versions cannot reach each other's drivers; the protocol is 13. A plain proxy on the caller's
machine must meet [some conditions](../../docs/security.md#tls). A supervisor loads `cryptography`, about 10 MB. Together with N17, ten small jobs on four workers took 4.84 s and not 4.24
(medians of three runs in turn; at worst 4.89 and 4.43), and the start took no longer. What TLS costs a large pool's driver was not measured.

**Test.** `tests/ops/test_impostors.py`, and `test_a_dead_nodes_port_is_kept_from_others` in `tests/ops/test_strangers.py`. Tests that call Ray or a
driver themselves now show the pool's certificate, and the stand-in for a coordinator in `tests/net/fake_s3.py` answers the challenge.
`test_impostors.py` passed 5 runs of 5 on a busy machine, and was not run on two pinned cores.
