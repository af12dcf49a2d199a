# N1662: An old ledger can answer if a witness went back with it and two others are away

Status: open, as an accepted limit, for two or more old witnesses. It is fixed for one. Found by a testing model.

**How it showed.** This is what [N1170](N1170-emptied-witnesses-outvote-the-others.md) left. It took all of these, and a ledger that is not the replicated one:

1. A change is confirmed without a mark: the store is away or full, or it is a job in its first milliseconds.
2. The ledger and the coordinators' folders return from a copy that was taken after the last mark and before that change.
3. Each witness that knew of the change has gone back too, or is away, and at most two of the six are away. An *empty* disk does not do, since it has no vote.

All six are normally told, so four must go back. If three were away at the change, one is enough. The service then answers without the change, and confirms others, until a witness that knows better returns. Then it stops.

**Cause.** A witness cannot tell that its own disk is old, and the three that had to know a change shared only one with the four that had to be heard.

**Fix.** Four of six must know, so the two groups share two. [The journal](../one-old-witness.md) has the other sizes, and the options.

**What remains.** With two old witnesses, the nodes that are up can hold the same as after a power cut which two workers did not survive. No rule can refuse only
that start. `docs/promises.md` states it as a limit.

**Test.** `tests/integrity/test_quorums.py` tries every layout, every set that is told, every old disk and every set that is heard, and its last test shows the limit.
`test_every_order.py` lets one witness go back in any history. `test_a_witness_that_went_back_with_the_ledger_cannot_hide_a_change` in `tests/ops/test_wrong_disks.py` uses real nodes.
The expected failure is in `tests/open_bugs/test_several_old_disks.py`.

**Cost.** While the store is away or full, a change needs one more witness. Losing one of two racks then stops changes.
