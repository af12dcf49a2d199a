# Tests that went with their mechanism

A test is removed only with the mechanism that it tested. Each is listed here with what holds its promise now.

## Our own protocol, and five kinds of hedging

| removed | what holds its promise now, in `tests/net/` |
| --- | --- |
| `test_lanes.py`: answers find their requests in any order and size | `test_http.py::test_answers_of_any_size_find_their_requests`, also with TLS |
| nothing is served without the key; a frozen peer is given up and remembered | the tests of the same names in `test_http.py` |
| `client/test_failover.py`, six tests | the first six of `test_policy.py`; that no signature is named, `test_overload.py::test_a_reader_that_gives_up_names_no_signature` |
| `store/test_hedging.py`: a frozen gateway is waited for once, and used again when it thaws | `test_a_frozen_endpoint_is_passed_and_then_avoided`, `test_a_server_that_thaws_is_used_again_after_its_cool_down`. Weaker: it is now waited for once in each cool-down |
| haste sends few extra copies | `test_backups_that_lose_are_a_bounded_share_however_late_every_request_is` |
| a store that is late everywhere is not asked everywhere | `test_many_servers_that_are_all_late_are_not_all_asked` |
| a read waits for a late holder; the last nodes are found behind frozen, dead and refusing ones | nothing is searched for any more, since every endpoint serves every object |
| `client/test_gateways.py`: one spoilt copy costs the reader nothing | no endpoint has a copy of its own. A spoilt object is caught by its hash and computed again: `client/test_tables.py` |

## [Our own store](stock-seaweedfs.md)

Paths are under `tests/store/`.

| removed | its mechanism | what holds the promise now |
| --- | --- | --- |
| `test_placement.py`, all three | our placement and repair decisions | `test_a_confirmed_object_is_already_on_two_nodes`, `test_lost_copies_return_by_themselves_and_surplus_ones_go` |
| `test_one_copy_is_never_confirmed`, `test_an_object_is_not_missing_while_its_last_holder_is_away` | the client wrote and asked each node | `test_an_object_is_not_missing_while_its_holders_are_away` |
| `test_an_emptied_node_catches_up_before_it_answers`, `test_a_node_on_an_old_disk_catches_up_before_it_answers` | a gateway served only its own disk, so it had to wait | `test_catching_up.py`: `ready` waits for two copies on disk. A gateway now answers from any copy |
| `test_a_bad_copy_is_passed_over_never_spread_and_replaced` | our scrub | `test_a_rotted_copy_is_passed_over`. **Nothing replaces a rotted copy by itself any more**; docs/store.md gives the commands |
| `test_a_chunk_staged_on_a_lost_node_can_be_sent_to_another`, `test_a_chunk_staged_on_a_busy_node_is_not_missing` | staged chunks had one copy | they have two, like any object; `test_what_one_node_confirms_the_others_serve_at_once` |
| `test_nodes_that_all_restart_at_once_do_not_wait_for_each_other` | catching up from the nodes that answered | `test_confirmed_objects_survive_a_power_cut_of_all_replicas_and_the_ledger` |
| `test_queued_writes_whose_writers_have_gone_are_dropped` | the write server's queue | the client's bound on writes in flight, `tests/net/test_overload.py` |
| `test_uploaders_that_stall_do_not_hold_up_the_service` | the write server's buffer | `test_uploaders_that_stall_hold_up_nobody`, which the old store fails |
| `test_many_writers_at_once_pass_the_capacity_by_less_than_an_object_an_intake` | the write server counted bytes as it admitted them | `test_a_store_at_its_capacity_refuses_until_something_is_deleted`. **The overshoot is now bounded by time, not by one object** |
| `test_replicas_refuse_only_when_two_copies_no_longer_fit` | writes passed a full node | `test_replicas_refuse_once_one_of_them_is_full`, with the same assertions |
| `test_a_volume_whose_index_is_damaged_is_not_cut` | we cut torn writes off volume files | we edit no volume. **The erasure compacts a volume by its index, so bytes that a damaged index has lost are then gone for good** |
| `test_an_object_whose_label_has_rotted_is_kept` | our labels | `test_a_damaged_database_of_names_costs_no_further_object`, now on SQLite |

Changed: `test_everything_goes_on_without_any_one_node` allows writes 45 s where it allowed 10 if the lost node led the masters, since a new leader takes none for 15 s.
So it does for the first reads after a leader has frozen. All else still gets 10.
`test_bytes_whose_name_is_on_its_way_are_kept` stalls a real upload. `test_without_synchronous_folders_the_same_cut_loses_objects` must now find a loss among the last eight objects, which is stricter.

## The former scheduler and its cost model

| removed | what holds its promise now |
| --- | --- |
| `benchmarks/test_dry_traffic.py`, with the model of a pool that it ran | nothing counts bytes without a cluster any more; `benchmarks.traffic` measures them |
| `planning/test_forecasts.py`: forecasts within a factor of two of 45 recorded jobs | nothing. Those jobs ran on the former scheduler. The new cost model is not held against measurements by any test |
| `test_sharing_the_pool.py`: a job moves fewer bytes beside others | nothing, by design: a plan no longer depends on the pool's load, so that the next job finds its rows where this one left them |
| a cohort returns to its machines, by what they report as cached; placement prefers the warm and avoids the slow | `scheduling/test_placement.py`: a panel returns to its workers by rendezvous hashing, and the slow and the busy are passed over |
| one machine never takes two workers from a group | the test of the same name in `test_placement.py` |
| on slow links one spare checks a band; on fast links checks do not queue; a slow spare is not preferred | spares always check now, the least busy first: `scheduling/test_policies.py` |
| `test_replies.py`: a point that was taken is not taken from a second answer | a task's sources are fetched once each, and `worker/test_gathering.py::test_a_decode_that_lists_a_point_twice_is_refused` |
| the simulator's bound of 8 tasks for a worker | checks are now assigned ahead of their tiles. `scheduling/state.py` derives the new bounds and keeps to them, and the simulator holds it to those |

## With the archive

| test | what changed, and why |
| --- | --- |
| `worker/test_limits.py`, a worker whose disk is full | A worker that cannot sync a tile cannot hold one. It must still do its part if its cache can give way, and the job must be exact if not. |
| `worker/test_limits.py`, a job that fills the store | That job is now refused when it is submitted. The test overstates the store's room and sets `policy.wait_for_archive`. `archive/test_waiting.py` has the refusal, and the done table. |
| `ledger/test_garbage.py`, `ledger/test_repair.py` | A deleted cohort now stays until its table is archived, which they assert too. |
| `api/caller.py`, `api/test_upkeep.py`, `client/test_tables.py` | They wait for the archive before they spoil a stored tile. |
| `history/promises.py` | Committed stripes may fall under a new epoch if two workers were struck, since a running job then computes lost tiles again. The archived count may never fall, and must reach the total. |

## Jobs that went through the store

| removed or changed | its mechanism | what holds the promise now |
| --- | --- | --- |
| `coordinator/test_blame.py`: a tile that the store loses before its check | a checker read the tile from the store | `test_a_tile_that_its_maker_loses_before_its_check_is_made_again_and_nobody_is_blamed` |
| the frozen store with which a dozen tests kept a job from ending | a job needed the store to end | `Cluster.holding()`, which `worker/test_holding.py` tests. Their faults and assertions are as before |
| `coordinator/test_coding_groups.py` expected exactly two groups, and froze every second worker | groups had 17 workers | it expects several, and freezes all workers of the first |
| `ops/test_rejoining.py` read a table that was merely done while the head was dead | a done table was in the store | it waits for the archive first. **Tiles that are not archived cannot be read while there is no head** |
| `worker/test_rot.py`: a rotten copy of an input is used for a product | a check began only after the product | the same test holds the checks until the products are made, and takes the block size from the plan |
| `api/test_page.py`: the timeline of the default code shows a decode | every tile was decoded | the same test names a textbook code; `coordinator/test_parity.py` decodes under the default |

## Chunks that went along a job's trees

| removed or changed | its mechanism | what holds the promise now |
| --- | --- | --- |
| `scheduling/test_spreading.py`, `worker/test_fetching.py` | each job had its own trees | both are rewritten for homes. The store sends one copy of a chunk in all, and a frozen, failing or lying source is passed |
| `api/test_erasure.py`, `worker/test_rot.py` looked for a packed row on disks | chunks were stored uncompressed | the first looks for both forms, and the second spoils the compressed one |
| `coordinator/test_confirming_under_load.py` allowed four extra reads | chunks were confirmed two at a time | it allows two |
| four tests of `client/test_failures.py` uploaded as the administrator | every upload sent every chunk | each has a new user. The one that spoils staged chunks also turns off early confirming, so that the fault always matters |
| `net/test_overload.py` let a reader ask a frozen endpoint 8 times in 90 tiles | there were eight streams | 16 times in 180, which is still once for each stream |

## Our own start of Ray

Paths are under `tests/ops/`.

| removed or changed | what holds its promise now |
| --- | --- |
| `test_rejoining.py`: jobs run while the only head is frozen or dead, and one ends although the head is left dead | **nothing: [a job now waits for a head](stock-ray.md)**, and so does the reader of an unarchived table. The tests ask that jobs are accepted meanwhile and are exact afterwards, and `test_standby_head.py` that a second head takes over |
| the head keeps no connection to a raylet | it tested a private setting. `test_a_worker_comes_back_after_each_of_many_quick_kills` is unchanged |
| a coordinator that could reach nobody opens new connections | a coordinator is no Ray node, and its WebSocket has a heartbeat. `engine/test_partitions.py` cuts that link silently, and asks that it is made anew |
| an outage of the ledger does not depose the head | there is no lease. `test_an_outage_of_the_ledger_and_the_coordinators_moves_no_worker` |
| a stopped worker is off the list when its process has ended | **weaker:** the test now waits for that, since a worker no longer writes to the ledger |
| `coordinator/test_three_hundred_workers.py` froze 44 and 45 whole nodes of 300 | the same counts, as one node of 30 workers and single processes of the other nine |

## A second reading of all these changes

Every changed fault test was compared with `3f03ce4` by a model that had changed none of them. These had been eased without need, and are as strict as before again.

| test | what had been eased |
| --- | --- |
| `store/test_replicated.py`, without any one node | Writes got 45 s also when a follower was lost, and reads began only once writes had returned. With 10 s, one run in three failed, which found [a bug](bugs.md) |
| the same file, a rotted copy | 60 s instead of 10 |
| `store/test_catching_up.py`, an emptied node | 60 objects instead of 200 |
| `store/test_orphans.py` | The case of a whole record without an index entry was gone, and nothing asked that a damaged database still serves three objects in four |
| `scheduling/test_hung_tile_tasks.py` | It ran only uncoded, and no longer under 2 x 2 of 10 |
| `worker/test_drills.py` | Cohorts of half the size |
| `ops/test_rejoining.py`, registering again | 120 s instead of 70 |

**These stay weaker than they were**, beside those in bold above, because the system can no longer do better.

- Writes to the bundled store wait about 20 s when its leading master is lost. If that is frozen, reads wait for the election too: they missed 10 s in one run of ten, on a
  heavily loaded machine, and are allowed 45. The tests of old and emptied disks strike only followers; the history test strikes any node.
- The simulator allows a worker 24 products for each thread, and 16 times pq other tasks, where it allowed 8 tasks in all.
- Two etcd nodes that cannot reach the third used to answer nothing. They now [start a new, empty cluster](two-etcd-nodes-start-anew.md), so the test asks only that the old
  cluster does not answer, and, as before, that the ledger loses no commit.

## A third reading

The changes from `4da7eac` to `2b22a1f` were read by a model that had made none of them, and the names of all tests at `3f03ce4` were compared with today's.

- `store/test_orphans.py` had lost a check: with 10 bytes of a torn record, it waited for the erasure of bytes that were never written. It asks for the torn bytes again.
- `worker/test_rot.py` still returns a wrong table once both of its safeguards are removed, the independent checker and the hash of the check's inputs. It no longer lets a check
  race with the product.
- One removal was not listed: `coordinator/test_runner.py`, a job whose scheduler raises. `coordinator/test_poison_jobs.py` asks more, on a real coordinator.

Later changes, up to `86828de`, were read in the same way. Three are slightly weaker, so that they hold on a busy machine.

- `net/test_overload.py` saturates the store with 3 readers where it had 12, at a quarter of the rate. Each chunk takes as long, and the bound on waste is the same.
- `worker/test_fetching.py` lets a backup request reach the store, which then never answers, but only after every peer has been asked. Before, any such request failed the test.
- `api/test_erasure.py` now has a lost node's copies made again after 10 s, and not after the default 60. Its limits are the same, so the nodes that stay have 50 s more to spare.

## A fourth reading

The changes from `e42e8f0` to `1997865` were read by a model that had made none of them.

| removed or changed | why, and what holds its promise now |
| --- | --- |
| four tests in which a full store failed a running job or refused a new one | [Jobs now wait for room](jobs-wait-for-room.md). `ledger/test_room.py` and `archive/test_full_store.py` ask that, on a real disk too, and that no room is given twice |
| among them `worker/test_limits.py`, a job that fills the store and gives its space back | It had two promises that nothing held any more. `ledger/test_admission.py` now asks that a sparse answer cannot fill the store, which found [a bug](bugs.md), and that cancelling a job that did fill it lets others start. **Both test the ledger alone** |
| `api/test_upkeep.py`, the quota | A table reserves fewer bytes, so the cohort is twice as tall. The quota and the assertions are the same |
| `store/test_orphans.py`, what a kill cut off | It waits for its cancelled writers, one of which could write behind the deletion. The kills come at the same moments, and the assertions are the same |
| `test_safeguards.py` | Two quotations follow their lines. The sabotages and the tests that must catch them are the same |
| `cli/test_grm.py`, GEMMA's text | **Weaker, by design:** it asked for 10⁻⁸ plus a relative 10⁻⁷. Terms are now rounded more coarsely, so it asks for the declared 6.1·10⁻⁸, and that the text equals the stored entries |
| `reducers/test_same_bits.py`, two hashes | New plans round differently. The old hashes are still demanded of an old plan |
| `kernel/test_terms.py`, `reducers/test_terms.py` | They are stricter: sums must be exact, where they had to be right modulo 2³², and the limbs must add up to the terms |
| `history/stalls.py`, `history/promises.py` | The stall check is stricter. It excuses the new faults that fill a store node's or the ledger's disk, and a job of real size need only advance |

## Uploads straight to the bucket

Users send their chunks to gateways, and no longer get a URL of the bucket. So they cannot add headers to a write, and the two defences against that are gone. An operator's bucket needs no policy.

| test | what takes its place |
| --- | --- |
| `ceph/test_rgw.py`, that a bucket without the policy takes no upload, and MinIO's root user in `buckets/test_minio.py` | The first now asks that such a bucket works. `blackbox/trials.py` tries the copy at a gateway |
| `buckets/test_seaweedfs.py`, an upload with a header too long to read, and in `ceph/test_rgw.py` one that its headers make unreadable | Nothing: only nodes write to the bucket. The second was overlooked, and went only after it had failed in the whole suite |

## Tests that had become weaker

Paths are under `tests/`. A reviewing model that had not written them found the first four as strict as what they replace.

| what was lost | what holds it now |
| --- | --- |
| `history/unarchived.py` wanted at most the empty tiles archived, and not exactly those | Exactly the tiles of wholly empty segments, since a segment is archived as one |
| nothing is checked twice in calm | `scheduling/test_policies.py`: each tile is checked once and none is decoded, in twelve jobs, and members leave the checks to prompt spares. If the spares are slow, each member again helps the one with which it shares a block |
| a chunk that is spoilt in the store during its upload is sent again | `client/test_failures.py`, before and after its PUT. Like the old test, it undoes the confirmation on arrival. A chunk that is spoilt after its own confirmation is not noticed by the completion, and was not then |
| `Store.upload_urls` signed neither an empty body nor a final key | `gateway/test_uploading.py`: every URL is a gateway's, copies nothing with an empty body, and replaces no chunk |
| a packed product that is one bit short | `worker/test_bitpacking.py`: one bit fewer, and one more |
| threads that wait for one signing share its failure | `client/test_sending.py` |
| a cut between only a coordinator and workers | Both `history/test_half_alive_*.py` keep one until new jobs have ended |

## The mock of SeaweedFS, and the two tests on Ceph

Both tests on Ceph gave a client a URL of the bucket, which nothing does any more. `client/test_failures.py` has expired URLs of gateways, and `gateway/test_uploading.py` now shows that a user's headers do not reach the store.
The mock stays a mock. SeaweedFS is neither bundled nor among the stores that the manual names, so no promise rests on it.
