# A store of any size goes on without one node

**Problem.** After a power cut, a store of four or more waited for every node ([N1201](bugs/N1201-a-larger-store-waits-for-every-node.md)). A store of three waited if one of the two that returned had left a moment early ([N1664](bugs/N1664-store-nodes-that-were-stopped-in-turn.md)). [The earlier rules](when-a-store-node-may-join.md) explain seals, doubt and marks.

Call the dead node X. A placement group on A, B and X is in danger in just one way: A was away, a write went to B and X, and B returns on an old disk. If A was there, it has the write, and Ceph lets the newer disk win when the two compare. So we need not know which disks are current. We need to know that nobody but X was away.

## The options

| option | verdict |
| --- | --- |
| a mark on each node | It costs a PUT for every three nodes at each change, and marks are placed by their hash. |
| the leading node records in the ledger who is in service | The first plan. The record follows Ceph's decision by a second, and under load a change is confirmed within that second. |
| demand three copies until that record is made | Sound, and the simplest rule. But it puts the ledger and a command into every failover and every erasure, to gain in a rare case. |
| four monitors, as there are four ledgers | Sound with no ledger at all, and the best design for a new store. But a store that exists would have to change its monitors during a rolling upgrade. Not built. |
| read it from Ceph's own map | Chosen. The monitors decide that an OSD is down before any write does without it. That is the hook which we had said Ceph lacks: it cannot call us, but it writes the fact down. Nothing is added to a write or a failover. |

## The rule

**The OSDs** (`maps.py`). Each node in doubt reads the monitors' map before any OSD has started. It testifies that it was in service to the end if it is up in that map, or went down only after the last peering. It must also have caught up since it last came up, which it notes on its disk. The note can only be late, so it errs towards waiting. If all but one node testify about the same moment, they compare their disks as before, without that one.

**The monitors** (`pairs.py`). If X has no monitor, all three monitors answer, and their map is exact. If X has one, the two others may both have missed the decision that matters: one was away, and one is old. They go on only if they are level to within one decision, if no OSD's disk has a newer map than theirs, and if both have the ledger's last [stamp](#stamps-replace-an-assumption).

**A store of three** needs less. Each node holds everything, so one disk with the last mark is enough, if its node had caught up. That replaced the test of whether the other node's disk is its newest.

**Seals.** From four nodes on, a node has three keepers, and any two suffice. Before, a dead node was the named keeper of about half the others. Only a store of three still names one.

We had hoped to delete seals and pairs. Seals are still what lets one node restart while another is dead, and pairs are still the only witness for two monitors. So the source grew.

## The model

`tests/store/test_every_cut.py` runs the real rules on every history of departures, returns, peerings, writes and a copied disk. After each it cuts the power, with every choice of a dead node. It was written before the supervisor was changed. It finds a loss if any one of these is left out: the mark or its stamp, the note, or the testimony.

## What it costs

A serving node writes one small file whenever the map changes. After a power cut the nodes give the silent one 5 s. In a store of three, each then lists its whole disk to find the marks. That took 3.8 and 4.4 s for 86,000 small objects in the page cache, of which about 1.6 s is fixed. So expect half a minute for each million objects on a node, and more from a cold disk. Listing only the mark's own placement group would divide that by 24 or more, and was not built. [The times of a whole cluster](four-ledgers.md#how-soon-the-service-returns) are of a store that was nearly empty.

## Stamps replace an assumption

At first a larger store, too, looked for the last mark on any disk. That rested on an assumption if X has a monitor ([N2500](bugs/N2500-two-monitors-go-on-from-an-old-disk.md)). The other monitor's node A leaves, B and X decide that, and a change is written and marked. The power fails before any further OSD has stored the new map, and B returns on a copy from before. Then nothing shows that A had left.

| option | verdict |
| --- | --- |
| prove that the others have the map by then | We could not. A group of B, X and a third node keeps its members when A leaves. So it need not peer, and its third node may take the mark under its old map. |
| read the epoch in which the mark was written | That is the epoch of the group's primary, which may be that third node. |
| wait unless both monitors' nodes hold the mark | Sound. But a mark is on two given nodes in half of the cases with four nodes, and in one of nine with eight. |
| pin the bucket's index to the monitors' nodes, and look for the mark's entry there | Sound. But three nodes would carry every write's index, however large the store. |
| each node notes the ledger's time while it is in the quorum | A note is always later than the last change, or else rests on Ceph's timers and on clocks. |
| the coordinator has the monitors' nodes write each mark's number down | Chosen, in `integrity/stamps.py`. It calls that record a stamp. |

The proof is short. A write is followed by a mark's number, that by the stamps, those by the ledger's record of the number, and that by the confirmation. So a disk with the recorded stamp is no older than any confirmed write, nor than the decisions on which that write rested. Each decision is on two of three monitors, so one of any two such disks has it. The model now loses nothing even if the nodes without a monitor never hear of a map.

- The ledger records the number in a column of its own. Its record of the stored mark would not do: a full store takes no mark, and another coordinator's earlier mark can take this one's place.
- A node takes a stamp only once its monitor has voted. Otherwise a late request could make an old copy look new.
- Stamps travel while the mark is being stored. A node that takes over a second is not waited for again until it has answered. A missed stamp can only make the store wait, and the node fetches it from the ledger within 5 s.
- A larger store no longer lists its disks after a power cut.

The price: if B really is on an old disk while X is dead, the store waits, even if A had missed nothing.

## What cannot be had

**A second node that was away.** With four or more nodes, take two histories. In both, A leaves and the power fails later. In the first, nothing is written to the group of A, B and X meanwhile. In the second, something is, and B returns on a copy from just before that write. If the marks lie in other groups, the disks outside X differ only in the index, which may be on B and X too. So the store waits. This covers a power cut in which one machine fails some seconds before the rest, and one that meets a node's erasure.

**Not done.** Nodes that were stopped in order start their OSDs at once, and give no testimony. So a mix of those and crashed ones still waits. So does a store in which a second node crashes during the comparison.
