# N650: On a full network, a long job does without most of its workers

Status: fixed. Found by a run on 1,000 workers.

**How it showed.** All pairs of 2,000,000 people took 216 s. For the last 100 s the job said that 750 of its 996 workers had stopped answering, though the pool listed them as live afterwards. No entry was wrong.

**Cause,** from a profile of its owner, which spent 47% of its time choosing whom to leave out. Tiles filled the links, so now and then a fetch heard nothing for 3 s. Two such failures on one machine count as a cut link.
Failures were kept for a minute and more, and a worker that is left out cannot show that its links work.

**Fix.** While the job gets on, each failed link is probed, and one that carries a sample is used again. The wait doubles for a link that passes probes and carries no reply.

**Test.** `tests/scheduling/test_partitions.py`. With one check in fifty silent, a simulated job of 42 s took 76 s and left out 219 of 240 workers. It now takes 43 s, and leaves out at most 12.
On 996 simulated workers it leaves out at most 19. The fix has not run on many real machines.
