# Garbage goes only where there is a grave

*[A million jobs](a-million-jobs.md) replaces the listing described here by scans on a schedule. A grave is now called a tombstone.
A slower listing [came back](late-deletes.md) beside them.*

## The problem

Deleting a prefix once is not enough. A frozen worker can thaw a day later and store a chunk of a cancelled job, a signed
PUT outlives its upload by up to 15 minutes, and a store node that was away brings its copies back.

## Options

These were weighed, not measured.

- **Delete again on a schedule** of growing intervals. It must end some time, and a straggler can outlast it.
- **Delete whatever the ledger does not know.** The simplest, and it would empty the store the first time that a ledger
  is restored from an old backup, or a coordinator is pointed at the wrong one.
- **List the store, and delete the prefixes that the ledger has a grave for.** Chosen. A grave is one short row and is kept
  for ever. A confused ledger then leaks space and loses nothing.

Listing costs time in proportion to the tables stored, so the collector rests a second for every 200 prefixes, between 5 s
and 10 minutes. At first it rested a hundred times as long as its last listing took, and so took one stall for a large store.
The 200 is a guess. It has not been tried on a store with more than a few thousand prefixes.

## What keeps a thing alive

A table lives while any job that shares it is undeleted, and a cohort's chunks while an unfinished job or a repair needs
them. Accepting a job takes a share lock on its cohorts, and reusing a table takes one on the job that has it. A deletion
waits for those, so whoever sees the deletion also sees the new job. Without the lock on the cohorts, a test of 60 races between a
submission and a deletion failed.

A deleted job's key was at first free at once. But a client that fails over leaves a copy of its submission in the frozen
coordinator, which would make the job anew on thawing. The row now stays for a day. For a like reason a cohort cannot be
deleted by name: a repeat would take the next cohort of that name.

## Rot

Each chunk has a row from acceptance on, and a job is done when all its rows are good. A repair marks one row bad and lets
the job be claimed again, so it needs no machinery of its own. A reader's report is not believed: the coordinator reads the
chunk, or any user could have their tables recomputed for ever. That read and the scrub's are the only matrix bytes that reach a
coordinator. They are bounded (4 chunks at once; the scrub 4 MiB/s, and only of chunks unchecked for a day), and belong on
the workers if tables grow past the third of a terabyte a day that this gives each coordinator.
