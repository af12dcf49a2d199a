# S1: A revoked token works on a resumed machine

Status: fixed. Found by a reviewing model.

**How it showed.** A machine with a coordinator and the ledger's primary was paused, and an administrator's token was revoked through another coordinator. When the machine
resumed, requests with that token created new administrators.

**Cause.** The token was looked up without the barrier that proves the primary current, since the request's next call to the ledger has one. But that call fails
on a deposed primary, is repeated on the new one, and succeeds there.

**Fix.** The look-up is confirmed by a standby, like any other answer. The other calls without the barrier were read too, and none of them grants access:
shares and groups were already confirmed.

**Cost.** With a replicated ledger, every request with a user's token waits for one more commit, which [took about 2 ms](../promoting-a-standby.md#answers-as-well-as-commits)
on one machine. With an operator's PostgreSQL it makes one more query, which is such a commit if that server has synchronous standbys.

**Test.** `test_a_deposed_primary_does_not_vouch_for_a_revoked_token` in `tests/ledger/test_replication.py`.
Repeated on a loaded machine, it passed 9 times of 9, three of them on two busy cores.
