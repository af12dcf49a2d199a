# When an emptied or old store node may join

Partly replaced: [a store of any size now goes on without one node](a-store-without-one-node.md).

**Problem.** Ceph's monitors decide by majority, and its OSDs trust a peer that was there at the time. Neither allows for a node that has
forgotten. In trials with stock Ceph, one node was stale, one down and one emptied. The emptied node was formatted at once, made a majority with the
stale one, and all 30 new objects were lost, in 4 of 4 runs. With the rule "format only once the others serve without it" none were, in 6 runs.

That rule needs an exception for the first start, and so an empty node must tell a new store from one that it has lost.

| how it could tell | verdict |
| --- | --- |
| a marker beside the node's folder, as the ledger has | Not enough. A replaced machine has no marker, and that is the usual way to lose a disk. |
| a command that the operator runs once, as in Ceph's own manual | The same command must start a node every time, also under systemd. |
| a row in the ledger | The store would wait for the ledger again, and a restored or emptied ledger would call it new. |
| ask the monitors | They answer only with a quorum, and the dangerous case has none. |
| ask the other nodes' supervisors | Chosen. A store is new only if all three first nodes answer and none knows of a bucket. The marker is kept as one more witness. |

So each node serves a small report, over mutual TLS. Once that existed, it also replaced Ceph's manager. A manager takes 300 MB, its figures lag
by seconds, and `ready` must not rest on a figure from before the node went away. The report is read from the daemons' own sockets when it is asked for.
The price: an idle node's supervisor and OSD use about a tenth of a core, the work grows with the square of the nodes, and `ceph status` shows no placement groups.

## Details that mattered

- **A disk counts as empty until its monitor and its OSD have both taken part.** Otherwise a node that was formatted and then killed would start
  next time with an empty monitor and no wait.
- **"The others serve" includes that no placement group still counts on this node's OSD.** For some seconds after a kill they all say `active+clean`.
- **Two emptied nodes wait for ever**, since the third cannot serve alone. That is right, because nothing shows that the third is up to date. The operator's way
  out is a file, `start-anyway`, in one of them. In both at once, two empty monitors could form a quorum of their own.

## An old disk is the same trap

The issue asked only for the rule on emptied nodes. But let one node be away, another return on an old disk, and the third go down. The first two are a
majority in which nobody has the new objects. At first a running node counted the seconds, in its folder and in the marker beside it, and a folder with a lower count was old.

Our first idea was to treat an old disk as an empty one. That deadlocks when one node is old, one emptied and the third sound: each of the two waits
for the other to serve. An old node therefore starts its monitor when the two others have a quorum, or when both answer and one of them is held back too.

At first we kept the epoch of Ceph's map instead of a count, and let an old node start beside any one peer that had seen that epoch. But the epoch was noted up to 2.8 s
after the first write that it covered, and a review lost 20 of 20 objects in that gap. Our test had waited for the note, and so hid it. The price of the stricter rule: one old disk
and one node down now wait for that node, even when the third has everything.

That was not enough, and an independent review lost data in two ways. We had guarded the monitors' majority, but the OSDs forget too. With four nodes, the one that
stayed up had the epoch but not all the objects: 10 of 100 were gone for good. With three, it was enough that the sound node's OSD started slowly: 100 of 100. Each time the old OSD
and the one that had been away agreed on their history, and the sound disk was overruled when it came. Our own test had passed because the sound OSD won the race.
So the old node's OSD waits separately, until every placement group has settled its history without it, or, if another node is held back too, until all the rest are up.

## Every disk that was not sealed is in doubt

The count missed a copy from a node's last second, and confirmed objects were called missing (N281).

| option | verdict |
| --- | --- |
| count faster | A write takes milliseconds, and Ceph has no hook before it confirms one. The gap only narrows. |
| note the files' inodes and birth times beside the folder | It would catch `cp -a`, which is what our tests do, but no snapshot of a volume or a filesystem. |
| doubt a killed node only if it had seen another away | Ceph gives up a killed OSD and confirms the next write before the node has looked again. |
| doubt every folder that was not sealed at an orderly stop | Chosen. It needs no timing, and also covers a snapshot of a whole running machine. |

The seal is a random word, in the folder and beside it, written after the daemons have ended. A start deletes the outer one, which works on a full disk too.

The hard part is that after a power cut all nodes are in doubt, and none can wait for the others to serve.

- **Monitors.** Each node reads the number of its monitor's last decision from the stopped database. When all three answer, the one that knows least waits until the other two vote. So the first quorum includes the one that knows most.
- **OSDs** have no such order: under load each is ahead in other placement groups, and with many nodes they hold different ones. Starting them together is a race that the newest disk can lose.
  So a node in doubt raises the pools' `min_size` to three before its OSD starts, and lowers it when the groups have peered with every node that had answered. Below `min_size` a group peers, but serves nothing and does not advance `last_epoch_started`, so a late disk still overrules the others.
  Ceph's flags `noup` and `nodown` could do the same, but somebody would have to tell when all OSDs are about to boot.

**The price** is waiting. With one node away, a second that crashes stays out until the first is back, even if the third has everything: the third cannot tell that from having been cut off itself.

## Only another node can vouch for a disk

A snapshot of a whole machine whose node was stopped held both halves of the seal, and lost a cohort (N901).

| option | verdict |
| --- | --- |
| doubt every start | Sound, and less code. But with one node dead, no other could ever be restarted, and every start of the whole store would compare disks. |
| keep the second half in the ledger | The store would wait for the ledger at each start, and the ledger is often stopped first. |
| any one peer confirms the seal | Unsound. The old disk can spend its seal at one peer, and show it again to the other. |
| the seal names its keeper, and a start that does not reach the keeper must reach all | Chosen. `seals.py` has the argument, and its test tries every pair of sets of answering nodes. |

The keeper is a node that still answers at the stop, or else the one that fell silent last. So two nodes that go on without the third name each other.
No rule without an outside witness lets *any* two start after all three have stopped: A and B start and write, and then A's snapshot and C look exactly as A and C did before (N911).

## The ledger as a witness

| option | verdict |
| --- | --- |
| wait a while for the third | Unsound, as above. |
| the ledger records who is in service, before any write is confirmed without a node | Sound, but Ceph has no hook there. It would take `min_size` 3 at all times, and so put the ledger and a command into every failover. |
| look for the ledger's last mark on the stopped disk | Chosen, in `pairs.py`. Marks exist already, and with three nodes each is on every serving disk. It costs nothing until it is needed. |

The mark alone was not enough. Thinking through it showed three more ways to lose objects, none of which was ever landed:

- **An idle store.** A copy has the last mark, though the others have since decided that a node is down. The third would overrule all that the two then store.
  So the leading node makes a mark whenever the map changes while a node is away. If the ledger is away too, the third stays out when it returns, since its monitor knows more.
  One decision more is allowed, as a leader writes a proposal down before it sends it.
- **Seals.** The third has heard of neither start, so it would vouch for an old sealed copy. So with a node silent, one of the two must have the mark even if both are sealed.
  And the two record the third's absence, which voids seals until it is back.
- **A node that runs alone** may have been cut off while the two others went on. It stops its daemons, which serve nothing then, and shows its marks too.

The model of every order then found that a record left on a node which was away could keep a sound one out, so it counts only if all who answer have it. A testing model found that a node
which was restarted while it rejoined knew "too much" from the two themselves. It now notes that it has passed the test.

Run to its end, the model found one more outdated record, and then neither a forgotten write nor a wait with all three up. That took 13 minutes, so the suite
stops at nine events. It leaves out pauses, cut links and the OSDs' own comparison, which the tests on real nodes cover.

We had first meant to empty the third node by itself. But after an ordinary power cut one machine is often just slow to boot, and its disk may hold a last copy.

**Not covered.** A copy from after the last mark passes. That matters only if another node also left in that time, which is a second or two unless the ledger is away.
What was stored in it without a mark is then only on the third's disk. And if the third was cut off and never restarted, nothing keeps it out.

## What `ready` got wrong at first

On separate machines, with one link cut between two store nodes, `ready` stayed for 35 s while no write was possible. Each monitor was in *some* quorum, and the
groups said `active+clean+laggy`. The node also sat in a hanging command that set the quota, and did not look. `ready` now needs a quorum of all three and no
laggy group, and the quota is set in the background.
