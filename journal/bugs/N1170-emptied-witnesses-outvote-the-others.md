# N1170: Witnesses with empty disks outvote those that remember

Status: fixed. Found by a testing model.

**How it showed.** The ledger's machine returned from a snapshot, three of five witnesses on an empty disk, and the other two a little later. An accepted job was `not-found`, and `doctor` passed.

**Cause.** N1160 counted any answer, dropped those that came after the quorum, and never asked the silent ones again.

**Fix.** A witness that remembers no number has no vote, unless all are heard. Every worker is asked once in each run of the ledger, also one that was dismissed meanwhile, and is then told the present number. Each answer is held against the ledger, however late it comes.

**Test.** The last four in `tests/integrity/test_quorums.py`.

**Cost.** Two small calls to each worker when it, the ledger or a coordinator starts. After a crash a frozen witness delays the service by 2 s. What remains is [N1662](N1662-a-witness-goes-back-with-the-ledger.md).
