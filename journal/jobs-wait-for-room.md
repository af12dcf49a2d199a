# Jobs wait for room in the store

**Problem.** On 110 workers with twelve store nodes of 24 GB, one researcher's tenfold burst filled the store. Three accepted jobs failed, and one table
that was done could not be read. Room was reserved only if a setting gave the store's size, and by default none did. With the setting, the rest of the
burst would have been refused, and so would everybody else's uploads.

**Options.**

- *Keep reserving at acceptance, with a measured size.* Queued jobs would hold room that they do not use yet, and a burst would still be refused.
- *Make every job wait for its archive.* That keeps "done" readable, but gives up [archiving behind the job](archiving-behind-the-job.md), and a burst still fills the store.
- *Reserve when a job starts*, which we took. The claim already decides what may start, under a lock, so it has one more condition. This departs from the
  design, which reserves at acceptance: an accepted job may now wait until somebody deletes something, and says so.

**Two counts, of which the smaller holds.** The ledger's totals are never out of date, but know nothing of uneven nodes, of deleted objects that are not
compacted yet, or of other files on the disks. The store's own measurement sees these, but is up to a few seconds old; from it we take what is reserved
and not yet written. Deleted objects do not count as free, since a store that has to compact them at the last moment closes for a while. Instead the store
compacts at 2% garbage, not 30%, while a job waits or under a tenth is free.

**What is left for others.** A job must leave ten times its size free, or a tenth of the store if that is less. So large jobs stop first and small ones
last, with no size classes to tune. The two tens are a choice, and were not measured against others. A large job can be passed by smaller ones for as long as
the store stays nearly full.

**The reservation had to shrink.** At four bytes an entry, 200,000² takes 160 GB, and the twelve nodes would have refused by default a table of about 50 GB.
Tiles are bit-shuffled, so an entry takes at most the bits of four times the number of markers. That makes it 90 GB, and 45 for a cohort against itself. Quotas count the same figure.

**An S3 of unknown size.** Nothing can be reserved there, so a done table must stay readable without the store. A coordinator reads a refused tile from its holder
and checks its digest, and the client fetches it by the route for small tiles. This is the one case in which a table passes through Ray and a coordinator; four tiles go at a time, and
its speed was not measured. Researchers may be unable to reach workers, and a ballast object in the bucket could not cover a backlog of many gigabytes.

**A wrong guess.** The first version refused a job that was larger than the store's present capacity. A test that filled the disk with another file showed
that every job was then refused. Refusal now goes by the size of the disks.

**Tests.** `tests/archive/test_full_store.py` has a cluster on a disk of 320 MiB, `tests/ledger/test_room.py` the rules, and `tests/store/test_room.py` three
unequal disks. They replace four tests that demanded the old behaviour, in which a running job failed and a new one was refused. The quota's test needed a taller cohort to exceed its quota.
