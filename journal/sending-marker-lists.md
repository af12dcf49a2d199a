# Sending marker lists

**The problem.** A matrix's frequencies and weights take up to 17 MB, and each of its workers needs them. They came with the plan, in the call that also shows a worker to be alive.
On a link that gave each of six workers 0.67 MB/s, no such call ever ended. The pool was down for all users, and 475 MB had been sent when the run was stopped after 132 s ([N2959](bugs/N2959-marker-lists-take-the-pool-down.md)).

**The options.**

- *Workers fetch the lists from the store and from each other, as they do a cohort's counts.* That takes the bytes off the coordinator's link, and is the better design for hundreds of workers. It was not built.
  Workers fetch inputs only under a cohort's prefix, and keep them in their caches. Lists there would outlast their deleted job, and the ledger would have to put them back whenever the store lacked them.
- *Send them in pieces.* Every call stays short, but it needs a new message, and workers of the last version would still get them whole.
- *Send them whole, to a few workers at a time.* It needs no change of the workers. This was chosen.

**How it works.** `pool/list_traffic.py` lets 16 MiB be on their way. A job whose lists must wait is left out of that worker's assignment, and other jobs pass.
Before, a held-back plan was sent empty, and the worker asked for it again at once. With 600 waiting workers that would have been a busy loop.
A worker that does not answer holds its share for 5 s.

**The result.** On the same link, the matrix was done after 29 s and 49 MB. All six workers were live at every look, and another user's tiny job took at most 1.3 s, where it had stood still.
That is one run. In another, the submission itself failed, since no worker was live while the genotypes were to be counted. No list had been sent by then, and the machine had nearly twice as many busy threads as cores.
Its logs were not kept, so its cause is unknown. A count's answer has 16 bytes for each marker and shares the connection with the worker's reports, which may be the same mistake in the other direction.

**What is left.** The coordinator still sends a copy to each worker. By arithmetic, 14 MB to 600 workers at 400 MB/s take 21 s, and 1 MB for an array of 60,000 markers takes 1.5 s.
The whole link must carry one job's lists within about 5 s.
