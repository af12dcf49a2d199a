# N1166: Ledger, store and witnesses that all go back to one moment answer as if current

Status: open, as an accepted limit. No fix is possible. Found by a reviewing model.

**How it showed.** The journal admitted it (K12), as for a copy of `up`'s whole folder.

**Why no fix is possible.** Every byte that any node can read is as it was when answering was right. A rule that refused this start would refuse that one too.

**The rest of K12** is that two old ledger disks which lack only the last seconds pass the replicas' own test. `test_two_bad_disks_are_left_to_the_marks` in `tests/integrity/test_every_election.py` confirms it, and shows why: an election has nothing to go by but the disks. The elected primary is a new run, so it is held against the store and
the coordinators before it answers. It passes only if the store is away too, and the coordinator that vouches never saw those changes. Waiting for the store there would stop every failover during an outage of the store. Two lost disks at once are outside the sixth promise.

**Test.** Both halves have an expected failure in `tests/open_bugs/test_several_old_disks.py`.
