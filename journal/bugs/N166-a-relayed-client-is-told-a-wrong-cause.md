# N166: A client behind a NAT on the coordinator's machine is told a wrong cause

Status: fixed. Found by a testing model, in the fix of N19.

**How it showed.** By reading. Without TLS, a client in a rootless container that calls the coordinator's own address is refused, and told that another program listens there.

**Cause.** To the coordinator such a call comes from its own machine, as that of an impostor does who has taken its port for a moment. One message served for both this and a missing proof.

**Fix.** The message now names the relay and the remedies, which are a tunnel or TLS. The refusal stays, since the two cannot be told apart.

**Cost.** Such a client worked before [N19](N19-an-impostor-at-a-stopped-nodes-port.md). It concerns only clusters made with `--no-tls` beyond loopback.

**Test.** `test_a_relay_from_a_coordinators_address_to_itself_gets_nothing` in `tests/ops/test_impostors.py`.
