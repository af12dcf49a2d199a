# Backups without stopping the service

**The problem.** The ledger and the store must be copied so that they agree, while jobs finish and users delete.

Objects are named by their hashes, never change, and are stored before the ledger mentions them. So the ledger is dumped first, in
one snapshot, and then what it refers to is fetched. That is incremental by file name, and verifiable with nothing else.

- **Deletion is the one race**: the collector may remove an object after the dump. Holding the collector off would need a lease in
  the ledger, and a dead backup would block it. Instead the ledger is dumped again if anything was missing, until nothing is newly
  missing. Only the difference is fetched again. What stays missing is reported as lost.
- **`COPY`, not `pg_dump`.** The bundled PostgreSQL is 18 and Debian's is 15. `pg_dump` refuses a newer server, and its output is not
  meant for an older one. Rows alone load into any version, into the schema that the migrations make, and beside running
  coordinators. The price is that a snapshot is restored by a version with the same migrations. (No longer: see
  [whose snapshot](whose-snapshot.md).)
- **Not copies of the nodes' folders**: those restore only into the same shape of cluster, and not from an operator's own S3.

One run on a busy machine, with 610 objects and 991 MB, the command's start-up included:

| first backup | nothing new | `--verify` | restore into a fresh cluster |
| --- | --- | --- | --- |
| 3.4 s | 1.3 s | 1.4 s, from the page cache | 4.2 s |

## Later: two defaults were turned round

A backup used to trust the name of a file that it had copied earlier, and read it only with `--verify`. Comparing sizes or times would have been cheaper than
reading, but rot changes neither. So every run now hashes all that its snapshot needs, which is the `--verify` column above, and on a cold disk one read of the
folder ([N300](bugs/N300-a-backup-without-a-sound-copy.md)). `--verify` adds only the earlier snapshots.

A restore used to keep tokens and shares. It now ends them unless it is given `--keep-access` ([R5](bugs/R5-a-restore-revives-tokens-and-three-more-ways-in.md)).
