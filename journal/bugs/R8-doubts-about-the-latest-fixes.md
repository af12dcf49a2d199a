# R8: Doubts about the latest fixes

Status: open. Found by a tester.

**What is known.** These come from reading the code or from the simulator. None has been shown on a running cluster. The first three could lose or spoil data.

1. N64 compares a right disk with the number that an old primary has issued. One change that is answered while the store is away raises that number, and the right disk is then overwritten. An error in the comparison has the same effect.
2. N59's permit asks only the ledger again. So a paused collector could still delete restored data if the former ledger runs on at its own address.
3. A restore holds the files of rows against their hashes before it copies the objects, and not again when it loads them.
4. N41 trusts the ledger without comparing marks, so an old ledger together with vanished names could have wanted bytes erased.
5. A primary whose syncs take 1.3 to 2 s may stop writes and yet stay (N68).
6. After a change was confirmed on an old ledger, the right disk is refused too, with the same advice.
7. After an outage of the store, a simulated job with 10 of 27 disks hung took 4,735 s instead of 9.
8. The scrub calls a cohort damaged if an operator's S3 fails one chunk for over a minute (N78).
9. In the simulator, a job with most of its workers cut off can take over an hour, also within its code's tolerance. A source that always answers "gone" or "coming" stalls a job. With two machines that raise errors, about 3 of 800 jobs failed.
10. A share with a group that was given up can still land after that group was deleted and made again, and a late release can lift a newer quarantine (N57).
11. A lone swapped copy of an indel counts twice (N89).

**Fix.** None has been tested with the whole suite yet.

**For users.** Stop every node before you put ledger disks back or restore, and give a restored cluster new secrets.
