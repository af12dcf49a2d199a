# N1170: Witnesses with empty disks outvote those that remember

Status: open. Found by a testing model.

**How it showed.** The ledger's machine returned from a snapshot, three of five witnesses on an empty disk, and the other two a little later. An accepted job was `not-found`, and `doctor` passed.

**Cause.** N1160 counted any answer, dropped those that came after the quorum, and never asked the silent ones again.

**Test.** `tests/open_bugs/test_awaited_workers.py` is expected to fail.
