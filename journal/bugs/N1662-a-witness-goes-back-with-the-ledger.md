# N1662: An old ledger can answer if a witness went back with it and two others are away

Status: open. Found by a testing model.

**How it shows.** This is what [N1170](N1170-emptied-witnesses-outvote-the-others.md) leaves. It takes all of these, and a ledger that is not the replicated one:

1. A change is confirmed without a mark: the store is away or full, or it is a job in its first milliseconds.
2. The ledger and the coordinators' folders return from a copy that was taken after the last mark and before that change.
3. Each witness that knew of the change has gone back too, or is away, and at most two of the six are away. An *empty* disk does not do, since it has no vote.

All six are normally told, so four must go back. If three were away at the change, one is enough. The service then answers without the change, and confirms others, until a witness that knows better returns. Then it stops.

**Cause.** A witness cannot tell that its own disk is old.

**What was tried.** No rule can refuse only this start. A test shows that every node that is up holds the same as after a power cut which two workers did not survive. So there are two ways out, and each breaks another promise:

- Wait for all six after every crash. One dead worker would then stop the service until `accept-loss`, against the third promise. If all six went back, it would still answer ([N1166](N1166-all-disks-go-back-together.md)).
- Confirm nothing without a mark. No job could be accepted and no token revoked while the store is down (P53).

The replicated ledger does not have this bug.

**Test.** The last two in `tests/integrity/test_quorums.py`, of which the first is expected to fail. They run the real rules on a simulated ledger.
