# R8: Doubts about the latest fixes

Status: settled. Found by a testing model.

**What is known.** These came from reading the code or from the simulator. Each is now settled.

1. N41 trusts the ledger without comparing marks, so an old ledger together with vanished names could have wanted bytes erased. That was shown, and is fixed as N101.
2. After an outage of the store, a simulated job with 10 of 27 disks hung took 4,735 s instead of 9. It was shown, and is fixed as [N122](N122-hung-workers-are-tried-again-by-every-stripe.md).
3. The scrub calls a cohort damaged if an operator's S3 fails one chunk for over a minute (N78). It was shown, and is fixed as [N141](N141-the-scrub-calls-an-unread-cohort-damaged.md).
4. In the simulator, a job with most of its workers cut off can take over an hour, also within its code's tolerance. A source that always answers "gone" or "coming" stalls a job. With two machines that raise errors, about 3 of 800 jobs failed. The first two were shown, and are fixed as [N121](N121-most-workers-cut-off-take-over-an-hour.md) and [N123](N123-a-source-that-says-coming-for-ever.md). The last was N73, and the simulator has such errors now.
5. A share with a group that was given up can still land after that group was deleted and made again, and a late release can lift a newer quarantine (N57). Both were shown, and are fixed as [N140](N140-a-late-share-reaches-a-new-group.md).
6. Settled: a lone swapped copy of an indel counts twice (N89). Its lines are the very lines of an insertion and a deletion that share a name, so no reader can tell the two apart. kinmul counts both, as plink2 does.
7. A coordinator that is cut off from the store may serve an old ledger which another refuses (N63). That was shown, and is fixed as N102.

**Fix.** See the entries that are named above.
