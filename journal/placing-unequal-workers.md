# Placing jobs on unequal workers

**The problem.** Placement ignored rates. It also put a job's neighbouring groups on the same machines even where the pool had many more: eight groups on 75 machines fetched through six links.

- **Speed comes in steps** of 1.5 from the median, and a step outweighs the hash. Rates are measured for 40 ms, so weighting the hash by the rate itself would move a panel's slices at every restart. With rates spread by ±30%, nobody moves.
- **Faster workers fill the first groups**, and in a mixed group they swap into the spares' points, since only a spare has the blocks to take over another's work. Being unwell or busy, and sharing a machine or a rack, all outweigh speed.
- **A job takes as few workers of a machine as it can.** Those eight groups now use 48 links. A job that fills the pool is placed as before.

A penalty for differing from the group's speed was dropped on paper. Eight fast workers of one machine must go to eight groups, and seven of them would have been left out.

**Backlogs reshuffled large jobs.** On 600 real workers, jobs of 96 groups on one panel kept as few as 11% of their machines from one to the next. Backlogs counted in the first draw, where one displaced worker displaces the next.
That draw now ignores them, and a worker is replaced only if a less busy one is left over. With random backlogs on 30% of the pool, 23 of 576 places change machine, where 306 did. With backlogs everywhere it is 21 for 476.

**Tried and dropped: a place on the panel for each machine.** A panel meets about five numbers of groups, and each has a layout of its own. We gave each machine a position along the panel by a hash, and each region the nearest machines.
Replaying that run's 209 jobs on idle machines with unbounded caches, the panels' bytes fell from 189 to 141 GB, but the other cohorts' rose from 277 to 285. That is 9% in all. Most bytes are of the *smaller* cohort, of which every group needs much.

**What it costs.** Hashes are worked out for 64 places at once, and the second draw is skipped if nobody chosen is unwell. Milliseconds, least of 15, on a busy machine:

| workers | groups of six | before | after |
| --- | --- | --- | --- |
| a shortlist of 130 | 1 | 0.57 | 0.45 |
| | 4 | 1.81 | 0.76 |
| 1,000 | 4 | 2.88 | 2.14 |
| | 160 | 42 | 25 |

What is left of a small job's is hashing and reading 130 workers in Python. A small job never sees more than its shortlist, whatever the pool.

**Left.** The shortlist ignores speed, on purpose: five fast workers among a thousand would otherwise be every small job's spares.
