# etcd never starts from its disk

Partly replaced: [any two nodes can now start a new cluster](two-etcd-nodes-start-anew.md).

**The problem.** Raft assumes that a member remembers what it acknowledged. Before this project began, an emptied member started as
`existing` voted at once, and with the leader dead 50 of 50 writes were lost. An *old* disk does the same and cannot even be
recognised: with a member allowed to start from its folder, our test of an old member beside a lagging one goes red.

## Options

1. *Remove and re-add only a member whose folder is empty.* Misses old disks.
2. *Re-add at every start if the others have a majority; otherwise start from disk.* After a power cut the old disk and the
   lagging one can still elect each other. Choosing the best disk means reading etcd's log offline. Not built.
3. **Re-add at every start; with no majority, found an empty cluster once all three supervisors are there.** Chosen. There is one
   path, and a first start is the same as a start after a power cut. The first node founds a cluster of one, and the others are
   voters about 0.3 s after they ask.

This is possible because nothing in etcd has to last. The first draft of the promotion gate kept its "has not caught up" marks
there; they are now files that the gate reads through each node's PostgreSQL, so the ledger's safety rests on no key in etcd. It
also makes etcd's fsync needless, and keeps clear of the crash-recovery bug of 3.5.1, the version on PyPI.

The price: two etcd nodes down at once need all three back, and the ledger elects its primary again.

## Credentials

etcd's passwords guard only the client port, and only after someone has switched them on; the peer port hands the whole log to
whoever asks. Patroni's password guards only its writing calls. So both always use mutual TLS, even on loopback. The authority's key
is derived from the ledger's password, so the configuration needs nothing new.

## PostgreSQL under root

It refuses to run as root, and a switch to `nobody` cannot reach a virtual environment or a data folder under `/root`, or a test's
private folder. Copying the programs would solve only half of that. A user namespace, in which root appears as another user with no
capabilities, solves both with one prefix to the command. It is weaker than a real account, so operators are told to use one.
