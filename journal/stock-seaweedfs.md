# Stock SeaweedFS, alone or as its own cluster

**Problem.** Around SeaweedFS we had written an object store: [placement and repair](store-of-independent-nodes.md), a
[write server](writes-beside-the-gateway.md) on its gRPC calls, and [a sweep](bytes-without-a-name.md) on its file format. It had bugs of its own.
An emptied node said `ready` without its share, and objects were lost with the next disk. Eight slow connections stopped all uploads.
A restart took 147 s with 100,000 objects. **`d849719` is the last commit that has that store.**

**Later:** the history test was too weak a condition. This cluster could lose data after two faults in succession, and [Ceph has replaced it](ceph-as-the-replicated-store.md). The single node stays.

**Options for `--replicated`.** [Ceph RGW](ceph-as-the-store.md) and SeaweedFS's own cluster both passed the history test. We took SeaweedFS
because pip installs it, and an emptied node returns by its usual command. Ceph is the tested choice for an operator's own S3.

## What SeaweedFS 4.48 does when a node freezes

Three nodes with two copies, and single attempts of one second at the two healthy gateways.

| frozen | as it comes | what we set | then |
| --- | --- | --- | --- |
| a filer | each key's writes go through one filer, so no retry helps (read in its source) | `-filerGroup`, one for each node | no filer waits for another |
| a volume server | 4 to 8 of 10 PUTs hang until gRPC's keepalive ends, which no setting shortens | after 2 s of silence, the other copy of each of its volumes is marked read-only (`volume.mark`) | 80 of 80 succeed |
| a following master | a filer that starts meanwhile does not serve until it thaws | every process is told only the leader's address | no effect |
| the leading master | no PUT succeeds, although a new leader is elected | the other processes are restarted when the leader changes | PUTs return after 20 s; all GETs succeed once they are restarted |

Of those 20 s, 15 are a fixed warm-up in which a new leader takes no writes. So our first idea, to restart the leader so that it
forgets a frozen follower, made things worse: it turned a partial stall into 18 s of a whole one. For the same reason elections are slow to
start (3 s). The filer is likewise given only the ledger's present primary, and restarted when that changes.

## Where the names live

They must be replicated synchronously, or a confirmed object would hang on one disk. Filers copy names to each other only afterwards, and
[our etcd keeps nothing](etcd-forgets-its-disk.md), which leaves the ledger's PostgreSQL. It is a schema, not a database and role of its own, because an
operator's PostgreSQL may grant no more. The price is that the store waits whenever the ledger does: 8 s in one run with a frozen primary. When the database is killed between a commit
and its answer, the object survives (`test_a_write_whose_commit_got_no_answer_is_not_lost_once_confirmed`).

A single node uses SQLite. With LevelDB, one flipped bit ended a listing in silence, and `volume.fsck` then erased 274 of 400 live objects, as
[it had before](bytes-without-a-name.md). With a damaged page of SQLite it erases none. Under `chattr +S` SQLite took 150 small PUTs a second;
in WAL mode and syncing by itself, 873, and the power-cut tests pass.

## Old and empty disks

`volume.fix.replication` refills an emptied node, after a fixed wait of 15 s. We expected `volume.check.disk` to mend an old one, but it mends only
copies that were never compacted, and exits with 0 after reporting the rest. `volume.merge` mends those, but takes 13 s for each volume however
small. So `volume.fsck` says which copy lacks named objects, `volume.copy` replaces it, and only a volume of which both copies lack something is
merged. This reads the text of two commands, so the version stays pinned. None of them copies from a loopback address without
`-volume.allowUntrustedRemoteEndpoints`.

`ready` now needs every listed node to answer. A volume whose two holders are both silent is in nobody's list, so no count could show it missing.

## What our own store did better

`benchmarks/store.py`, objects of 4 MB, on twelve cores of a busy machine; old and new in turn, twice each.

| | ours | stock |
| --- | --- | --- |
| PUT, one node, CPU-s/GB | 3.0, 3.1 | 9.2, 9.6 |
| PUT, three nodes, CPU-s/GB | 9.5, 8.7 | 16.1, 14.5 |
| GET, three nodes, CPU-s/GB | 2.3, 2.0 | 3.7, 3.6 |
| one PUT alone, three nodes, median ms | 18, 17 | 42, 34 |
| PUT and GET of 1 MB beside a frozen node, median; p99; slowest (one run) | 18 ms; 185 ms; 233 ms | 25 ms; 9.7 s; 17 s |
| restart until `ready`, 100,000 objects, three nodes | 147 s (measured earlier) | 3.2 s, 12 s; a single node 1.6 s, 1.3 s |
| an emptied node until `ready` | 779 s for 69,000 objects (measured earlier) | 37 s with 100,000 in the store |

Ours also had no leader to lose, served while the ledger failed over, replaced a rotted copy by itself, kept to its capacity within one object, and
went on writing while any two nodes had room. Reads still wait for a frozen copy until the client's policy tries again, which is the tail above.
Twelve nodes on those same cores took 17.3 CPU-s/GB and held 134 to 310 MiB each; whether throughput grows with separate machines was not measured here.

**Weak.** The daily erasure goes through every name: 25 to 43 s for 100,000. A gateway confirms a write whose commit failed if it then finds the
name, which would be wrong if a primary ended that one backend while no standby held the row, and then died. The code that starts stores is
about 680 lines, where we had hoped for 450.
