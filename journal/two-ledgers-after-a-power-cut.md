# Why two ledgers cannot go on after a power cut

This still holds for three ledger nodes. [Four](four-ledgers.md) go on without one.

**Problem.** After a power cut, two of three ledger nodes elect nobody ([N1380](bugs/N1380-two-ledger-nodes-wait-for-the-third.md)). Two store nodes do go on, since [the ledger vouches for them](when-a-store-node-may-join.md#the-ledger-as-a-witness). We hoped that the numbers which others remember could do the same for the ledger.

## Two histories that leave the same bytes

A, B and C are the service's machines, and all is level at noon.

1. The power fails at noon. B and C return.
2. At noon C and the workers lose their power. A and B accept a job, and lose theirs a minute later. C and the workers return, and so does B, on a snapshot from noon.

Every disk outside A is the same in both. A rule that elects in the first history does so in the second, and drops an accepted job because of one old disk. To escape that, one of three promises must go: that the service works without any one machine, that it accepts jobs and revokes tokens without workers, or that one old disk loses nothing. Waiting costs only time.

## The options

`tests/integrity/test_two_ledgers.py` adds to the model of elections a witness that never forgets, but can be away. None of these was built beyond the model.

| option | verdict |
| --- | --- |
| two suspects are a quorum, perhaps after a timeout | Loses a confirmed change in the model. |
| they are one if the candidate has all that the witness knows | The first guess. It loses one too. |
| any other rule | Whatever two sound disks and the witness hold in the model, they also hold after some loss. |
| every commit waits for all three disks while all three are up | It changes nothing in the second history, where C is away. |
| every change waits for the witness | Sound in the model. But on three machines only workers can be that witness, so an empty pool would stop every change. |
| that, but only while a ledger node is away | Not modelled. One rack with a ledger node and the witnesses would stop a service that now goes on. Elections would also need workers to answer before there is a ledger. It trades one wait for another. |
| wait, and let the operator start an empty third node | Kept. That is his word that A's disk is gone for good, and the marks still notice a loss that the store or a coordinator knows of. |
