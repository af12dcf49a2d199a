# N140: A late share reaches a new group, and a late release lifts a newer quarantine

Status: fixed. Found by a testing model.

**How it showed.** By reading the fix of [N57](N57-a-request-given-up-undoes-later-ones.md), and then on a real ledger. A share with a group was given up. The group was deleted, which ends all that is shared with it, and was made again with another member. The share then arrived, and was made. Likewise a release that had been given up lifted a quarantine that came after it, and so did forgetting the worker or its machine.

**Cause.** A key was compared only with its sender's later changes to the same thing. Making a group and quarantining a worker were not among them.

**Fix.** Both now void the keys that were issued before them (`ledger/idempotency.py`): making a group those of all shares with it, whoever sent them, and a quarantine those of the administrators for that worker and its machine. A client that still waits asks again.

**Cost.** One more statement when a member is added, and one more call for a quarantine. A caller over HTTP who makes up keys is not protected.

**Test.** `tests/ledger/test_overtaken.py`, which failed without the fix. It passed 10 runs of 10 on a busy machine, none of them on two pinned cores.
