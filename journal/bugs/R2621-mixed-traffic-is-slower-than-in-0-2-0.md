# R2621: Mixed traffic on one-core workers takes about twice as long as in 0.2.0

Status: open. Found by a run on 600 workers.

**How it showed.** With 5% of 600 workers impaired, the p99 of `benchmarks.traffic` was 1.9 to 2.8 times that of 0.2.0 in every class, on other machines. On the same 96 healthy workers, warm jobs took twice as long as with 0.2.0, in one run of each.
At three times the usual load and with cold caches, the 600 workers fell minutes behind. No answer was wrong. [The journal](../where-the-time-goes.md#the-guard-600-workers-with-5-impaired) has the figures.

**What is known.** The tasks use no more CPU than before, and cold jobs are as quick as before. In both pools, eight workers shared each machine.
With all workers on one machine, the same traffic [is not slower](../where-the-time-goes.md#it-is-not-slower-on-one-machine), in three runs of each version.

**What is not known.** The cause, and whether workers of eight cores are affected. The next step is to play that traffic on twelve machines at the commits before and after f333d517 and 6ec915ef, which changed a machine's link and its caches.

**Test.** None yet.
