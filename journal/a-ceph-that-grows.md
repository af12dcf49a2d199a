# A bundled Ceph that grows

**Problem.** On 28 machines, 620 GB of disks offered 77, and each supervisor took 40% of a core. The data pool had 32 placement groups whatever the size, and every node asked every other for a fresh report each second, over a new TLS connection.

**The ceiling.** A node's file takes 90% of its disk, less 768 MiB. Objects may fill four fifths of that, in three copies, and the quota keeps 4% back. On disks of 22 GB that is 22.1%.
So for a fifth, the fullest node may hold only a tenth more than its share. Disks under about 8 GB cannot reach a fifth at every size, because of the fixed part.

## Room

| option | verdict |
| --- | --- |
| more groups alone, 100 a node as Ceph advises | Not run. A node's count then varies by a tenth, so the fullest of 28 holds about a fifth too much: 18%. |
| Ceph's manager, with its autoscaler and balancer | Not run. It is one more package and 300 MB, and it moves half of all objects at each doubling. |
| `osdmaptool --upmap` | Not run. It evens out by CRUSH's weights, and ours are all 1, since a small disk's weight leaves groups with two copies. |
| eight groups a node, evened out by the leading supervisor | Chosen. Of each OSD's count over its size, it lowers the largest until it cannot, and pins those groups with `pg-upmap`. Unequal disks come free. |

- Without a manager, `pg_num` sets only a target. The order that the manager would then give, `pg_num_actual`, is not in the `ceph` command, so it goes through librados.
- The data pool's `pgp_num` stays. Nodes are added when the store is full, and drawing half of the groups anew would send copies to nodes that are 80% full. Split groups stay where they are, and then only move to emptier nodes.
- Ceph ignores a pin for a group's children, and when one of its OSDs is out. All three copies would then leap, so the planner puts them back first.
- **Wrong at first:** the planner took its own double moves for such leaps, and planned them again. The unit test caught it. It now remembers what it has ordered.

## Reports

| option | verdict |
| --- | --- |
| keep the connections, and cache the report | Still quadratic. |
| only the leader asks | There is none without a quorum, which is when waiting nodes need the reports. |
| each node tells the three monitors' nodes, and one of them sends back all | Chosen. The rules stay as they were. |
| the same, but with a verdict sent back instead of all reports | Not needed: decoding and judging all takes a node 0.5 ms at 28 nodes, and 2 ms at 100. |

A relayed report is a second or two old. So a node still asks every other, once, just before it joins or erases.

## Measured

`python -m benchmarks.growing_store`, on one shared machine of 32 cores, with sparse disks of 22 GB and little data. The store of 12 was grown from 3. CPU is of one core while idle: the median node, and the busiest.
The room comes from the placement alone, and the CPU from the reports alone.

| nodes | offered before | offered now | supervisor before | supervisor with the relay |
| --- | --- | --- | --- | --- |
| 3 | 22.1% | 22.1% | 4.7%, 4.8% | 1.1%, 1.7% |
| 12 | 12.6% | 22.1% | 15.0%, 16.2% | 1.3%, 2.4% |
| 28 | 12.4% (on machines) | 21.7% | 40% (on machines) | 1.0%, 3.2% |

The busiest of 28 was still over 3%. Each of the three now sends all reports to a third of the nodes, and the leader tells the ledger the room every 3 s instead of every second.
Together, and not measured apart, these gave **1.1% and 2.5%**, and the same under twenty writes a second. The busiest node's work still grows with the nodes, and may pass 3% from about 40.

A store of four nodes made by 9484253, with 21 to 29 groups a node, was filled and then grown to seven. One node was taken out, and another killed, given up and brought back.
After each step the nodes' counts were within one of each other, and every object was read at the end.
