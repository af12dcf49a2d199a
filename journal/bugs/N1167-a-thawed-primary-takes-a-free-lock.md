# N1167: A thawed former primary takes the ledger's lock without an election

Status: fixed. Found by a reviewing model.

**How it showed.** N65 had left this race (K16). On a model of all orders it loses no confirmed commit, but a disk that lacks one can be elected afterwards, and the marks then stop the service.

**Cause.** Patroni lets a running primary take a free lock, and the supervisor had to be quicker.

**Fix.** `bundled/postgres/elected_only.py` starts Patroni with that one decision replaced. Such a primary restarts as a standby, and stands for election like any other.

**Test.** `test_a_primary_takes_no_free_lock_even_while_its_supervisor_is_frozen` in `tests/ops/postgres_ha/test_failover.py`, and the last two in `tests/integrity/test_every_election.py`.

**Cost.** It depends on the name of a method of Patroni's. If that changes, the node does not start.

A second way to the same end was [N2909](N2909-patroni-makes-an-expired-lock-anew.md).
