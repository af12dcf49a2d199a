# R11: An append to a million people was not done after two minutes

Status: fixed. Found by a run on 1,000 workers, with 5% impaired.

**What is known.** `benchmarks.growing 1000000` appended 25,000 people at 175,000 markers, and asked for all pairs. About 110 s later it had printed nothing, and the machines had to be given back.
The upload should take 5 s, and the job is forecast at 11 s. The benchmark showed no progress, so we do not know which of the two was slow, or whether it would have ended. It shows progress now.

**What does not show it,** each on one machine:

| trial | seconds |
| --- | --- |
| appending 25,000 IDs to a million | 3.3 |
| the same with 31,250 chunks, by making chunks tiny | 9.2 |
| a job under a deputy that adopts 125,250 tiles, by making tiles tiny | 6.8 |
| the scheduler's 11,220 open tiles on 1,000 simulated workers | 5.2 |

**A cause that fits** was found later, and is fixed: the job waited for tiles on impaired workers, for up to 400 s here ([N825](N825-a-grown-cohorts-job-waits-for-paused-holders.md)).

**Played again after that fix,** on one busy machine: a million people with IDs at 512 markers, and 40 workers. Two workers at a time were paused for 40 s, slowed to a tenth, or killed.

| seconds | upload or append | until the job had its workers | the job |
| --- | --- | --- | --- |
| 1,000,000 | 9.7 | 0.9 | 645 |
| 25,000 more | 1.3 | 1.6 | 15.0 |
| 25,000 more | 1.2 | 1.6 | 19.5 |

The later jobs adopted 119,316 and 125,250 tiles, and all three found exactly the planted pairs. It has not been repeated on many machines.

**Test.** `tests/growing/test_waiting_for_the_archive.py`.
