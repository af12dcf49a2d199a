# Independent store nodes, and two copies written by the client

*Replaced by [stock SeaweedFS](stock-seaweedfs.md).*

**Problem.** Writes and reads must go on within seconds while any store node is killed, frozen or cut off, and a node that
returns on an old or empty disk must do no harm. Trials of SeaweedFS 4.48 as a cluster, made before this code, had shown that one
frozen volume server hung PUTs for 121 s, that a killed master cost 16 to 30 s, and that lost copies return only on an operator's command.

**Options.**

1. *One SeaweedFS cluster*: three masters, two copies, names in the ledger. This was the plan, and it was not built. Besides the
   above it needs a guard against an emptied master voting and one against a stale volume taking writes, both from outside
   SeaweedFS, and every read and write stops while the ledger fails over.
2. *A whole SeaweedFS on each node, and the client writes two.* Objects are named by their hash and never change, so there is
   nothing to agree on: no election, no versions, no stale replica. An old disk is only a node that lacks some objects.

We chose 2. The price: the writer sends every byte twice, a reader may have to try a second URL, and the repair is ours
(`store/repair.py`, with its one decision in `store/placement.py`).

**Measured** with 12 nodes and 2,000 objects of 50 kB on one busy machine, 100 requests in turn:

| | PUT median, slowest (ms) | GET median, slowest (ms) |
| --- | --- | --- |
| healthy | 14, 158 | 4, 11 |
| one node frozen | 13, 273 | 4, 212 |
| one node killed | 15, 157 | 4, 10 |

An emptied node was serving again, with its 402 objects, 3.3 s after it was started.

**Rules that took some thought.**

- *Missing needs every node's word.* All but one would do for two copies, except that one of those asked may have lost its disk. A false
  "missing" can fail a job; a false "unavailable" costs time.
- *No tombstones.* A node that was away brings deleted objects back, and the collector deletes them again. That wastes space for a
  while; a wrong tombstone would lose data.
- *A node changes only its own bucket*, and drops a surplus copy only after reading good ones from two nodes ranked above it.
- *Catching up is a permission.* The gateway rereads its identities on SIGHUP, and while catching up it knows only
  the other nodes. Being full was one too, until [writes left the gateway](writes-beside-the-gateway.md).
- *Four processes, not `weed server`.* That took 2.7 s to its first write against 1.0 s, and joins its parts by sockets in `/tmp`
  named by port alone, which it leaves behind when killed.

**Weak.** Every node lists every node's keys in each pass, so passes, and the wait after a restart, grow with the whole store. The
largest tried was a few thousand objects. SeaweedFS retries a rotted object for 13 s before it answers with the same 500 as for a passing
fault; we ask twice to tell them apart, so a rotted object with no other copy takes 27 s to be called corrupt.
