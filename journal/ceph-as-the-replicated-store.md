# Ceph as the replicated store

**Problem.** We had taken [SeaweedFS's own cluster](stock-seaweedfs.md) because it passed the history test. That test strikes one node at a time and waits for `ready`,
but reads mostly from whichever copy is there. Tried from outside, with repair reported complete between the faults, the stock cluster lost confirmed objects:

| faults in succession | SeaweedFS 4.48, two copies | Ceph 16.2, three copies |
| --- | --- | --- |
| an old disk, then another emptied | 61 to 139 of 310 lost, in 4 of 4 runs; also with three copies, in 3 of 5 | none, in 2 runs |
| a long absence, then another disk emptied | 45 to 100 of 150 lost, in 7 of 8 runs | none |
| one node killed or paused | a paused one cost up to 33 s, with eight remedies | 576 of 576 passed, in 20 s at worst |

**`fe26d86` is the last commit that has SeaweedFS's cluster mode.**

| option | verdict |
| --- | --- |
| keep SeaweedFS's cluster, with a remedy for each loss | Catching up would be our code again, and with all the remedies repair never finished in 3 of 11 runs under load. We did not run the five scenarios on it: it already needed repair code of ours, which rules it out. |
| offer no replicated store, and ask for the operator's S3 | It is still our first advice. But an institute without one would have a single disk. |
| Ceph, by `cephadm` or Rook | They need root and containers, and bring a second way to start nodes. |
| Ceph's daemons, started by `kinmul node` | Chosen. It costs system packages, a third copy and more CPU. |

What is ours: the configuration, the bucket and its quota, [when a node may join](when-a-store-node-may-join.md), and [erasing](erasing-from-ceph.md). The store no longer depends on the ledger.

## On 21 machines

With TLS, three store nodes of two cores and 14 workers, at `e18f2cb`. The results (`benchmarks/results/ceph-on-machines/README.md` at 9484253) have every run. The network runs through tunnels
and the machines differ, so only the comparison counts. The two stores took turns, three runs each, and every table was exact.

| seconds: median; 90th percentile; worst | SeaweedFS's cluster, two copies | Ceph, three copies |
| --- | --- | --- |
| upload | 2.0 to 2.2; 4.8 to 8.2; 14 | 2.1 to 2.6; 6.9 to 7.9; 22 |
| done | 0.70 to 0.78; 2.7 to 3.2; 10 | 0.67 to 0.82; 2.8 to 3.7; 12 |
| archived | 1.2 to 1.3; 3.5 to 4.1; 11 | 1.3 to 1.6; 3.9 to 4.9; 13 |

An earlier series, before the gateways had their cache, took twice as long on Ceph to upload and to archive. One machine was also replaced between the two.

A model that had not written the store recorded the clients' calls through nine faults, each once, and checked them against the promises: **none was broken**, in 2,407 jobs and 4,370 reads.

| fault | writes wait, s | `ready` after it has ended, s |
| --- | --- | --- |
| a node cut off: the leader; a follower; one way | 8.6; 6.4; 6.3 | 47; 31; 30 |
| the link between two nodes cut | 6.5, again and again; one read took 31 | 3 |
| power cut of one node; of all three for 8 s | 6.4; 22 | 6; 15 to 20 |
| an old disk; an emptied one, with 1.5 GB; a new machine | 6.3; 6.4; 6.5 | 18; 38; 41 |

These runs cost 48.5 core-hours.

## What we got wrong

- **A frozen node cost 19 to 21 s, though Ceph had given it up after 6.** We suspected the gateways' search for a monitor, but single attempts took 6 to 8 s. It was our client:
  it had timed the pause, took three times that as the delay before a backup request, and so stayed with the frozen gateway. Now 8 to 11.5 s.
- **One cut link stopped the whole store**, for 112 s in a cut of 80. Two nodes could not reach each other, and the third reached both. The monitors held an election every 2 s, and
  no OSD had the two reporters that it takes to give one up. Electing by connectivity alone changed nothing. With one reporter as well, the two OSDs are given up in turn, and 239 of 240 writes got through, slowly.
  The price is that one sick node can have a sound one given up for a second.
- **We had switched the gateways' cache off**, because a change of the quota then waited 30 s for a frozen gateway. Every request read its user and bucket from the OSDs. Now the gateways cache them for 3 s, and the
  commands neither cache nor announce changes. Silencing Ceph's logs gained nothing more.

  | CPU-ms of all OSDs + gateways, with TLS | without the cache | with it |
  | --- | --- | --- |
  | write 2 MB | 30 + 33 | 23 + 25 |
  | write 100 kB | 13 + 11 | 6.6 + 4.6 |
  | read 100 kB | 2.4 + 4.6 | 0.7 + 2.0 |
  | delete | 16 + 4.5 | 4.1 + 0.9 |

- **The quota forgot a node that was away.** With its small disk out of the count, the store took 720 MiB where 50 fitted, and that node's OSD aborted on its return. The quota now grows only while every object has its three copies.
- **An interrupted first start never finished**, because the bucket's owner was allowed one bucket, and the gateway counts before it sees that this is the same one.

## The tests that were carried over

These are the tests of fe26d86 that the move changed or removed. Others only got new fixtures, or new words for a skip.

| test | now |
| --- | --- |
| `test_everything_goes_on_without_any_one_node` | As it was. For a time it gave a request 25 s ([N10](bugs/N10-a-dead-store-node-holds-requests-too-long.md)). |
| `test_a_confirmed_object_is_already_on_two_nodes`, and every other count of copies | Three copies. |
| `test_a_write_whose_commit_got_no_answer_is_not_lost_once_confirmed` | Names are no longer in the ledger. It kills a gateway in the middle of its writes instead. |
| `test_an_emptied_node_is_not_ready_without_its_share` | `…is_not_formatted_until_the_others_serve`, which also checks that nothing is formatted. |
| `test_a_node_on_an_old_disk_is_not_ready_until_it_has_caught_up` | It checks the listing too. Its reading of SeaweedFS's log is gone. |
| `test_a_node_is_not_ready_until_its_master_has_heard_from_the_leader` | The same, for Ceph's monitor. |
| `test_gateways_that_began_before_the_third_node_write_to_it_too` | `test_a_new_store_waits_for_its_third_node_and_writes_to_it_too`. |
| `test_lost_copies_return_by_themselves_and_surplus_ones_go` | On four nodes, since three have no place for a lost copy. The surplus is no longer gone at `ready`: Ceph drops it later, and the bytes go with the next erasure, which the test makes due. |
| `test_replicas_refuse_once_one_of_them_is_full` | The same writes, within narrower bounds. For a time it paused between writes, because a gateway counted the others' a second late. The gateways now look at each write. |
| `test_a_deletion_makes_room_on_a_disk_that_has_none_left_to_compact_in[3]`, the test of the room that the ledger hears, and the power cut of all replicas | Larger disks, since an empty OSD takes 512 MiB. The first waits until the quota has followed the filled disk. The last has no ledger, which the store no longer uses. |
| `test_a_replicated_store_keeps_its_names_in_the_operators_database` | `…tells_the_operators_database_its_room`. |
| `test_a_write_that_a_killed_store_node_left_without_its_folder_is_completed` | On the single SeaweedFS, the only store that has folders. |
| `api/test_erasure.py` | It freezes an OSD instead of a volume server, with the same limits. |
| `store/test_access.py`, which ran only on the single store | Unchanged there, and now also on Ceph. Ceph accepts two headers with which an uploader can spoil only their own upload. |
| `test_an_object_is_not_missing_while_its_holders_are_away` | A read may also give the right bytes, since the last node holds every object. |
| `test_it_restarts_nothing…`, `test_late_copies_of_an_administrators_requests_undo_nothing`, and two in `worker/test_limits.py` | The same assertions, without leaning on an earlier test or on a prompt API. |
| the lock for repairs, the leader's comparison of copies, and the two tests of brief absences | Gone with that code. Ceph's peering does this, and `test_successive_faults.py` and `test_catching_up.py` hold it to the outcome. |

A testing model went through them all against fe26d86, and found no assertion about data dropped without a counterpart, and no limit raised.
A second testing model found one of each: the write that got no answer was read back within 60 s instead of 10, and not again after an erasure. Both are back.
A review also removed the rule for emptied nodes, the rule for old disks and the erasing, one at a time, and tests failed for each.

## Failures on the way to 25 clean runs

| test | failed | cause |
| --- | --- | --- |
| a node at another address | 3 of 4 | `ceph mon remove` is answered before it is committed, and the election after the kill undid it. The node now does that itself, and looks whether it held. |
| unfound objects | 1 of 1 | The test expected a returning OSD to take writes at once. Ceph left it out of one group while it caught up. |
| the same | 1 of 3, and 4 of 4 outside the suite | That group was then `incomplete` for good when the two other disks were lost. A returning OSD is no longer left out. |
| the same | 2 of 3 | In the one that we read, a node with `start-anyway` asked the monitors for its former address, and they had no quorum. |
| surplus copies | 1 of 1 | The test's `repair_after_s` of 1 made each erasure count as a long absence. |
| a first start cut short | none, but 81 s of 90 | Each command that was killed left a watch, for which the next one waited. The commands no longer use the cache. |
| every ledger emptied, and the only store emptied | always | They destroy their nodes by design, which the new check of shared rigs noticed. Each has its own rig now. |
| erasure, `in a deletion` | 1 of 12 | The test walked a node's folder while the starting node removed `run/`. It now passes over a folder that has gone. |
| the single store on a filling disk | once, in a run of the whole suite | It took a write after a restart, though it had been full. A restart empties SQLite's log, about 740 kB here, and on a slow machine the last write passes the limit by less. That log now counts as free all along. |
| a deletion on three disks, one filled by another file | 1 of 7 | The quota set the index's 512 MiB aside on the filesystem too, and so fell to nothing on a small disk. We think that the other runs wrote before the new quota applied. Then 0 of 25. The test now waits for that quota. |
| two history tests and the 2,000 schedules | once each | They ran out of their 400 s beside 14 repeated runs, at a load of 200 on 32 cores, of which the host took a fifth. The schedules start no node. |

**The 25 runs are not complete.** So far, from `e18f2cb` on, with 14 to 18 runs at once:

| tests | runs | failed |
| --- | --- | --- |
| `store/test_catching_up.py` | 8 | 0 |
| `store/test_operating.py` | 8 | 0 |
| `store/test_successive_faults.py` | 9 | 0 |
| `store/test_replicated.py` and `api/test_erasure.py` | 12 | 1, the folder above |
| `store/test_late_requests.py` | 7, and 25 on one SeaweedFS | 0 |
| Ceph's cases in `store/test_access.py` | 14 | 0 |
| Ceph's cases in `store/test_room.py` and `store/test_power_cuts.py` | 7 | 1, the quota above |

`.ci/run` took 30 minutes at `b3cba68`, on a host that took a quarter of the CPU. Of 3,658 tests one failed, the single store on a filling disk, which then passed 25 of 25.
The tests that need the whole machine passed separately.

## On one machine, after the review

`tests/store/test_on_machines.py` gives each store node a network namespace and a disk, with TLS. On a machine with a load of about 100 on 32 cores, in two runs, the longest time
from an upload's start until its table was archived was 7 and 9 s with a node cut off, **20 and 34 s with the link between two nodes cut**, 30 and 36 s through a power cut of all three,
and 7 and 10 s with a node emptied.

| test | runs, all on a busy machine | failed |
| --- | --- | --- |
| `test_on_machines.py` | 9 | 0 |
| `test_everything_goes_on_without_any_one_node`, `test_frozen_gateway.py` | 10 each, 4 and 3 of them on two busy cores | 0 |
| the rotten object, the refill that does not fit, the write that got no answer | 10 each | 0 |
| unequal disks, full replicas, a deletion on a filled disk | 7 each | 0 |
| erasure, `in a deletion` | 7 | 0 |

One more run of the erasure test, and one of the paused worker's, had two busy cores that the machine's other work also used. Their clusters did not start within 300 s, so they showed nothing.
We stopped the remaining runs on those cores.
The erasure test's cluster did not start on two busy cores of a quieter machine either. Ceph served there, and gave no OSD up, but the head's driver exited again and again. We have not looked into why.
