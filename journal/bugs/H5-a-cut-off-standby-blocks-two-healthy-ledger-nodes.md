# H5: A cut-off standby blocks two healthy ledger nodes

Status: fixed. Found by a reviewing model.

**How it showed.** A standby reached etcd but neither of the other ledger nodes. When the primary restarted, it took the leader's lock and waited for votes for ten minutes, while the other two followed it.

**Cause.** A candidate kept the lock whether or not others could have been elected.

**Fix.** A candidate is judged like a primary that cannot commit ([H4](H4-a-sick-ledger-primary-is-never-replaced.md)). If the nodes' reports show for 3 s that it lacks the votes and another would get them, it hands the lock over.
It also does so if its own disk is full or hangs, and after a minute for any other reason. Where nobody could be elected it keeps the lock, and goes on saying whom it waits for.

**Cost.** Three restarts in which the cut-off node was made to win the race cost 17, 14 and 21 s.

**Test.** `test_a_candidate_that_is_cut_off_from_the_others_gives_way` in `tests/ops/postgres_ha/test_cut_links.py`, and the rule in `test_succession.py`.

It was seen to fail without the fix, and passed three times with it on a loaded machine.
