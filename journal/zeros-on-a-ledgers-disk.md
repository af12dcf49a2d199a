# Zeros on a ledger's disk

**Problem.** PostgreSQL believes zeros. A blank block of a table is an unused one, despite checksums, and a blank commit log says that nothing committed. One such block on one of three disks lost done
jobs on all three ([N940](bugs/N940-a-blank-block-of-the-ledger.md), [N942](bugs/N942-a-blank-commit-log.md)), since replicas repeat whatever the primary does to its blocks.

**Rule.** Whatever PostgreSQL has written needs a witness in another place, and a disk that contradicts its witness counts as empty (`bundled/postgres/damage.py`).

| what | its witness |
| --- | --- |
| a table's block | an index, whose every entry must lead to a slot of its own |
| an index's block | its parent and its left neighbour |
| a transaction's outcome | a copy, and until that is made the write-ahead log |
| a block that changed since the last checkpoint | none is needed, since recovery writes it anew |

## The commit log

| option | verdict |
| --- | --- |
| no used part may be zeros | A crash leaves zeros for good. Just after a new block has begun, it can leave nothing else, and a sound single ledger would then be told to restore. Kept only for a whole block. |
| seal all files by hashes at each stop | It says nothing after a crash, or while a standby runs for months. |
| compare the replicas | A single ledger has none, and an election has no primary to trust. |
| ask PostgreSQL for each outcome | It reports commits that are not synced, as of unlogged tables, and a crash rightly undoes those. |
| digests of the settled part | A multixact that is being made during a checkpoint is filled in afterwards, which would look like damage. |
| a copy of the settled part | Chosen. Zeros may be filled in, and nothing else may change. It also finds flipped bits. |

"Settled" ends at the checkpoint's oldest running transaction. Its next transaction will not do: that is read after the checkpoint's position is fixed, and recovery blanks a block that began in between.

## While the primary runs

A search every minute leaves a gap, in which the primary may read a block that has just gone blank ([N1081](bugs/N1081-a-block-goes-blank-under-the-running-ledger.md)).

| option | verdict |
| --- | --- |
| have PostgreSQL refuse blank blocks | It has no such setting and no hook at that place, and makes blank blocks itself when a table grows. |
| intercept its reads by a preloaded library | At first rejected, since it seemed to need a lasting record of the rightly blank blocks. It was built in the end, as below. |
| a trigger that refuses the first row of a lost block | The block's change is replicated although the transaction fails. |
| compare each fetched row's key | It stops one wrong answer, and neither `not-found` nor the loss. |
| compare indexes and tables in SQL | A scan marks the entries of a blank block as dead, which destroys the evidence. |
| look at each transaction's count of blocks read from disk | Another session, or autovacuum, may have been the one to read the blank block. |
| hold the tables in PostgreSQL's memory | Done, at first only for those of up to 32 MB, the most that an ordinary scan keeps. A scan by position keeps any table, and the memory now grows with the data. |
| find a block that was filled again | Done, by its rows with two keys. The service then stops instead of answering wrongly for ever. |

Erasing rewrites two tables with their indexes, which would destroy a lost block's witness on every replica. So a search comes first.

## A library between the disk and PostgreSQL

The test must come before the first use of a block, and PostgreSQL has no hook there. So it has to lie in the calls by which PostgreSQL reads. What had kept us from that was the question of which zeros are right.

| how to tell | verdict |
| --- | --- |
| write a pattern for each rightly blank block | It changes the files' format for every tool. |
| make those blocks holes, and blame zeros that are data | A base backup and a crash both leave right zeros as data, so it would raise false alarms. |
| hold each read of zeros until a search has judged it | Exact, but a rightly blank block would hold up all inserts for a whole search. |
| remember the blocks that had content in this run | Chosen. Such a block becomes blank again only by a truncation or a write, and the library sees both. Nothing is stored, so no crash, copy or upgrade can make the record wrong. |

The record is a sparse file in memory with one byte for each block, at an offset that is made of the inode and the block's number. That needs no table, no lock and no limit. It takes about 130 kB for each GB, and one more system call for each block that is read from the disk or written to it.

The library gives nothing up. A blank block without rows, or a mistake of its own, costs one restart. We first meant it only to fail the read, but the search does not mind a block without rows, so that read would have failed for ever.

**What failed.** The first version only stopped the server, since we believed that every start waits for a search. Patroni restarts a crashed primary by itself, and that one answered with 24,993 of 25,000 rows. The library now leaves a file, beside which no server starts until the supervisor has searched.

It is no public interface of PostgreSQL's. A build that reads by other calls, such as io_uring, would merely be unguarded. The bundled 18 and Debian's 15 are tested.

## False alarms

One would stop a sound service, so we searched PostgreSQL 18 and 15 in a loop under inserts, deletions, vacuums, rewrites, checkpoints and kills. In 1,095 searches and 86 kills there was none.
But all of those were on a primary, and busy standbys then [raised one at once](false-alarms.md).

Reading found one in the former search: after a crash between the emptying of a rewritten table and of its index, the table seemed lost. The log now tells that it was dropped. A key that is seen twice
is no damage either, since a split of an index may have reached the disk by half.

A search takes about 2 s for a million rows on a busy machine, and each start and failover waits for one.
