# An old ledger is noticed even if one witness has gone back with it

[The manual](../docs/old-disks.md) explains marks and witnesses. This entry says why a change now needs four of six witnesses, where it needed three.

## The problem

A change without a mark was confirmed once three of six witnesses knew its number. After a crash, four had to be heard. Those two sets share one witness.
If that witness's disk had gone back with the ledger's, the service answered without a confirmed change ([N1662](bugs/N1662-a-witness-goes-back-with-the-ledger.md)).
A testing model showed it on the simulated ledger.

The bug's file said that only two ways out exist: wait for all six, or confirm nothing without a mark. That was a wrong guess. It came from a true observation, that
the bad start looks exactly like a harmless power cut. But that only shows that no rule *at the start* can help. The change need not have been confirmed.

## The arithmetic

With N witnesses, W that know a change, and R that are heard, at least W + R − N are in both sets. One may be on an old disk, so W + R ≥ N + 2.

| option, for six | while the store is up | while it is away or full | |
| --- | --- | --- | --- |
| W = 3, R = 5 | after a crash, two dead workers stop the whole service | as before | It breaks the third promise. |
| W = 3, R = 6 | after a crash, one dead worker does | as before | It bears two old disks, and breaks that promise worse. |
| **W = 4, R = 4** | **as before** | changes stop with three witnesses away, not four | Built. |
| No witnesses, only marks | each job waits for its mark | no job is accepted and no token revoked | The simplest, and 800 lines fewer by a reviewer's estimate. |

Only the third was built, since the table decides without timings. R stays a bare majority, so W is half of N, rounded up, plus one.

| N | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| W | none is enough | 2 | 3 | 3 | 4 | 4 |
| R | 1 | 2 | 2 | 3 | 3 | 4 |

R has not changed, so an upgrade needs no step. A change that the last version confirmed keeps the weaker guarantee until the next mark.

## What the arithmetic alone would have missed

- **A disk is a machine, not a worker.** On two machines, three witnesses share each disk, and four of six are not enough. One witness for each machine would
  mend that. But a pool of two machines would then have two witnesses, and one dead process would stop the service after a crash. So the choice stays,
  and the rule is: half of the witnesses must know *without those of any one machine*. The coordinator knows the machines when it tells them, so the ledger stores nothing new.
  On the ledger's own machine, as under `kinmul up`, each folder counts, or that layout would take no job without its store.
- **A witness answered from memory.** One whose disk took no writes was an old disk at its next start, without any snapshot. It now syncs first ([N1842](bugs/N1842-witnesses-that-count-for-too-much.md)).
- **Empty disks** need nothing new. A witness without a number does not count towards R, unless all are heard, and then all the other W − 1 are heard too.
- **A new choice of witnesses** needs W of both groups until the next mark, since an old ledger may name either.
- **Coordinators do not count.** Their folders are taken to go back with the ledger. The single coordinator that outlives a crash speaks from its memory, not from a disk.
- **Witnesses that are too few are still told.** That confirms nothing, but lets them show an old ledger later.

## What it costs

The healthy path has the same calls. A witness's sync runs beside the ledger's own commit, and the mark races both. These are the milliseconds until a tiny job is accepted, on six workers,
150 jobs a run, with old and new taking turns. Other work kept the machine's 32 cores busy, so the runs differ by more than the versions.

| | median | 90th percentile | slowest |
| --- | --- | --- | --- |
| before | 52, 37, 39 | 71, 62, 52 | 108, 97, 82 |
| after | 49, 39, 31 | 69, 52, 38 | 103, 67, 49 |

While the store is away or full, changes get a 503 sooner: with one of three workers dead, with one of two racks lost, or with all workers on one machine beside the ledger's.
The second undoes [N1460](bugs/N1460-a-rack-takes-most-witnesses.md), so its rule that no rack gets over half of the witnesses is deleted. With three racks, any one may still be lost.
The two tests in `tests/archive/test_racks.py` now submit their job just before the rack goes, and assert all that they did.

## How it was checked

- `tests/integrity/test_quorums.py` runs the real rules on the simulated ledger, for twelve layouts of one to six workers: every set that is told, every disk old or empty, and every set that is heard.
  It does the same across four changes of the witnesses. It also shows that with the store up no change needs a witness, and a crash only a majority.
- `test_every_order.py` now lets any one witness go back, in every order of the other faults. With the former rule in place of the new one, it finds a counterexample.
- `tests/ops/test_wrong_disks.py` swaps the disks of a real ledger and a real worker.

## What remains

Two old witnesses, and [a read that nobody could witness](bugs/N1663-a-read-without-any-witness.md), are limits in [the promises](../docs/promises.md). Each further old disk would cost one more witness in W.
With all six, one dead worker would stop changes during any outage of the store, and four old disks would still pass.

## A second reading

A testing model that wrote none of this tried it on real nodes, and found [N2020](bugs/N2020-a-full-store-that-nobody-can-empty.md): with one dead worker, no cohort could be deleted from a full bucket.

It also read the fault tests that had been changed after they failed. Each of the first four had asked for a change to be confirmed by witnesses that share only one disk with those heard after a crash.
That is N1662 itself, so no system can pass both them and the test of N1662 unless it waits for more witnesses after a crash. They were wrong for the rule that was chosen.

| test | what changed | verdict |
| --- | --- | --- |
| `archive/test_racks.py` | Both jobs are submitted before the rack goes. | Accepted. Computing is held until the rack is gone, so the tables are still made in one rack. It had lost its only check of a change without the store and the rack. It now demands the 503, and that a change is confirmed once the store is back. |
| `archive/test_waiting.py` | Four workers, not three. | Accepted. The faults and assertions are the same, and three of four is the fewest that can confirm. |
| `integrity/test_quorums.py` | "Any one rack" is tried with three or more racks. | Accepted, though it is a promise withdrawn and not a test as strict. The new test of twelve layouts fixes the fewest witnesses from both sides, which is stricter than before. |
| `integrity/test_bystanders.py` | Two witnesses for one, and four for three. | Accepted. No assertion was lost. But its two witnesses are one server with one file, so only `test_quorums.py` and `ops/test_wrong_disks.py` show that both must know. |
| N1663's expected failure | It asserts the stated limit. | Not a fix: the behaviour is the same, and the promise was narrowed. The promises say so. |
| N1081's expected failure, in `ops/test_lost_blocks.py` | It asserts that rows are missed until the next search, which then finds the block. | Not a fix either: a query can still miss rows. The test is sound, since the search must find nothing before the damage. The promises state the limit. |
| `open_bugs/test_lists.py` | The README links to the open bugs, and no longer lists them. | Accepted. It is no fault test, and every open bug still needs its line in the list and its expected failure. |

**A larger pool could pay less.** With eight workers or more, N = 8, W = 4 and R = 6 also share two witnesses. That would bear two dead workers after a crash, as now, and also
the loss of one of two racks while the store is away. It was neither built nor tried. It changes R, so coordinators of two versions would have to agree on the rule first.
