# The textbook code under churn

**The problem.** Of nine machines, the oldest is killed every 2 s and a new one joins, so about five are live. A grid code went on. A textbook code, four of six, did 9 of its 210 stripes in one stretch of 28 s, and 77 in 70 s.

**The cause** showed in `tests/scheduling/test_churn.py`. A textbook reply is of no use until all four of its stripe exist at once, so a lost worker costs a reply of *every open stripe*. All of those went to the newcomer that had its point,
however long its queue. The others meanwhile opened more stripes: 27 were open after 30 s, and 36 after 50. Before the newcomer was through, the next worker had died.

Simulated seconds for 100 stripes, or the stripes done when the run was given up, at 200 s in the first two columns (150 s for the last four rows) and at 600 to 1,000 s in the third:

| change | products of 0.75 s, a death every 2 s | every 1 s | products of 3.75 s, every 5 s |
| --- | --- | --- | --- |
| no churn | 52 | 52 | 255 |
| as it was | 43 stripes | 40 stripes | 23 stripes |
| A: everybody takes the point that is furthest behind | 44 stripes | 32 stripes | 32 stripes |
| **B: a lost reply goes to the shortest queue** | 77 | 14 stripes | 41 stripes |
| C: no stripe is opened while a lost reply waits | 119 | 38 stripes | 85 stripes |
| B and C | 84 | 32 stripes | 449 |
| A, B and C | 79 | 69 stripes | 465 |

A was the first guess, and does nothing by itself. It helps only where no choice is enough, so it was left out. None of them changes a job without churn.

B and C went in together. Measured again after other changes to the scheduler, among them a new last wave for textbook codes, C only cost time: 1.77, 2.00 and 2.05 times the job without churn
(a death every 2, 1.5 and 5 s), against 1.69, 1.91 and 1.80 with B alone. So it went out again, and the fix is one condition.

**On real nodes**, kinship of 50,000 x 30,000, one run each, with exactly the planted pairs. With B and C, the textbook code took 24 s, and 41 s under churn. The grid code took 15 s and 26 s.

## Workers that live for eight products

The job still crawled there, and we took that for the code's nature: four workers seldom outlive a stripe. That was wrong. A trace showed every worker with 24 lost replies in hand, each in another order ([N1123](bugs/N1123-a-textbook-job-crawls-under-churn.md)).

Simulated seconds, or the stripes done after 200 s (first three columns) and 900 s. All rows have B.

| change | products of 0.75 s, a death every 2 s | 1.5 s | 1 s | of 3.75 s, every 5 s | 3.5 s |
| --- | --- | --- | --- | --- | --- |
| none | 88 | 99 | 23 stripes | 459 | 27 stripes |
| D: the oldest stripe's lost replies go first | 78 | 95 | 55 stripes | 489 | 83 stripes |
| E: an idle worker takes over a lost reply that waits | 88 | 111 | 33 stripes | 535 | 81 stripes |
| D and E | 91 | 109 | 71 stripes | 571 | 88 stripes |
| C, D and E | 91 | 115 | 86 stripes | 460 | 750 |
| D, and C only if more wait than there are threads | 80 | 112 | 73 stripes | 475 | 94 stripes |
| C and D | 79 | 105 | 200 | 515 | 846 |
| **C** | 91 | 104 | 84 stripes | 514 | 706 |

So C came back. D went in with it, but its safeguard test then passed without it, and it went out again.
With 6 x 6 of 42, a job of 33 s and a death every half second, no stripe at all was done in 200 s. With C the job takes 143 s, and with C and D 170.
