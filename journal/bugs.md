# Bugs that fault tests, fuzzing and reading found

- **The store's S3 port listened on every interface** of a loopback cluster. `weed s3 -ip` only names the server, unlike that of its other parts. Fix: `-ip.bind`.
  Test: `tests/store/test_access.py::test_only_its_own_ports_are_open_and_only_on_loopback`.
- **A store whose disk had once been full took no write again**, with 500s long after there was room; a restart cures it. Fix: the node probes itself and restarts its
  SeaweedFS. Test: `tests/store/test_room.py::test_a_disk_filled_by_someone_else_loses_nothing`.
- **Deleted objects still held their space after 90 s** with `-vacuumIntervalSeconds=30`, for a reason we did not find. Fix: the node orders compactions itself.
  Test: `test_deleted_objects_give_their_space_back`.
- **A deleted prefix was still listed**, so the collector would delete it again and again. SeaweedFS keeps empty folders. Fix: delete the folder too.
  Test: `tests/store/test_single.py::test_deleting_a_prefix_takes_all_its_pages_and_spares_its_neighbour`.
- **Listing failed at once while the only store node restarted**, where reads waited. It had no retry. Test: `test_calls_wait_out_a_kill_and_a_restart`.
- **A killed worker hung at its restart.** The raylet tests a port without `SO_REUSEADDR`, so it refused the one on which
  the dead actor's connections lingered, and a node had only two for its driver and actor. A node now has seven, offers
  the raylet those that bind, and falls back on the system's choice.
  `test_a_worker_comes_back_after_each_of_many_quick_kills`.
- **A node stayed out of reach for 31 s after a 15 s partition had healed**, on connections that nobody knew were dead. A
  node that was cut off now opens new ones (a-head-that-holds-nothing.md).
  `test_a_coordinator_that_could_reach_nobody_opens_new_connections`; the worker's half was only measured.
- **A compaction outlived its killed store node** and retried the master for ever. It ran in a shell pipeline, beyond the reach of the parent-death signal. Fix: `exec` it.
  Test: `tests/store/test_room.py::test_a_compaction_does_not_outlive_a_killed_supervisor`.
- **A late request to share undid a later unsharing.** The client sends a late request to a second coordinator, and the
  frozen first one serves its copy when it thaws, after any later change. Changes now name the cohort's revision. Test:
  `test_a_request_to_share_that_arrives_late_does_not_undo_unsharing`.
- **An upload failed when the store spoilt one staged chunk.** The client sent again only absent chunks and those of an earlier run.
  It now sends all once more as its last resort. Test: `test_chunks_that_the_store_loses_during_an_upload_are_sent_again`.
- **The ledger had no primary for good after the primary returned on an old disk.** The gate rightly refused it and nominated another, but Patroni saw the nomination while
  it still held the lock, and began a clean shutdown that never ended; we take it that it waited for followers that were ahead of it. Fix: give up the lock and nominate in one etcd
  transaction, and kill a PostgreSQL that has been stopping for 30 s. Test: `tests/launch/replication/test_old_disks.py`.
- **A ledger node exited if the first etcd node was down while it started** (2 of 60 random schedules). Patroni, told to keep to a fixed list, asks only the first for its
  version. Fix: list first the one that answered last, and start Patroni again if it exits. Tests: `test_random_faults.py`, `test_etcd_members.py`.
- **One user's flood of submissions delayed another's jobs by up to 5 s and drew 503s.** Most likely their requests filled the ledger's connections while waiting for
  their own lock. Fix and figures: `a-flood-of-submissions.md`. The delay is a timing, so no test holds it; the limits are held by
  `tests/api/test_upkeep.py::test_a_flood_is_refused_at_the_limit_and_what_was_accepted_finishes`.
- **The fuzzer could not read the API's description of a shape**, a JSON Schema tuple. Fix: describe it as an array of two. Test: `tests/api/test_fuzzing.py`.
- **The numpy kernel could overflow while centring a share** (found while writing tests at each limit). Its guard allowed
  sums up to 2³¹, but centring added half a prime to them. Only primes near 2³⁰ could reach it, and no plan used one. The guard
  now counts the centring. Test: `test_primes_that_would_overflow_are_refused`.
- **A fresh process once measured its kernel at 47 G multiply-adds a second, and at 661 G a moment later.** The first run,
  a fraction of a millisecond of arithmetic, took 6 ms; most likely it paid for its first huge page. A worker would have registered
  that rate for good. `rate` now takes the better of two runs. No test, since it is a timing.
- **One flipped bit in a worker's memory gave a wrong table.** In a systematic code one worker alone multiplies a block. When it was also the chunk's checker, it tested
  the chunk against the same rotten copy of the input, and passed it. Fix: a checker takes a checksum of every input that it sketches (xxh3: 15% of a sketch's time;
  BLAKE3 would be 70%). Test: `tests/worker/test_rot.py`, which writes to a real worker's memory.
- **A miscounted cohort gave wrong kinship in silence.** The number of missing calls rested on one worker's word, and at 0 they counted as genotype 0. Checkers now
  count too. (A wrong norm only makes every check fail.) Test: `test_a_wrong_count_of_missing_calls_fails_the_job`.
- **A job never ended after a rolling restart of its workers.** One that left politely came back on a new line, which no job knew of, while its old seat barred
  recruiting it. Test: `test_a_job_outlives_a_rolling_restart_of_all_its_workers`.
- **Workers that shared out lost points never finished a stripe** whose replies were large: each dropped one reply to make room for the next. A stripe no longer
  makes way for itself, nor the most urgent for any. Test: `test_two_workers_can_hold_all_four_points_of_large_replies`.
- **A coordinator that reached no worker took its own job back four times running** (20 s), since its polls kept step with its lease. It now gives way for 3 s.
  Test: `test_a_coordinator_that_reaches_no_worker_leaves_its_job_to_another`.
- **The more cores a worker had, the fewer markers it took:** 490,000 with 8 cores and 2 GiB, 135,000 with 32. Every task had to fit one core's share of the
  memory. A larger one now takes several shares, which allows a million markers for each GiB. Test: `tests/coordinator/test_shapes.py`.
- **A faulty second decoder could overwrite a chunk that had passed its check**, in every copy. Writes are now conditional, and replace only a copy that fails its
  hash. Test: `test_a_sound_chunk_is_not_overwritten_by_a_faulty_writer_but_a_bad_one_is`.
- **A late copy of a request undid a revocation**, a new token, a drain or a release. They now carry keys.
  Test: `test_late_copies_of_an_administrators_requests_undo_nothing`.
- **A worker of another protocol showed only as down.** It now shows as incompatible, with both versions.
- **A deleted cohort stayed on disk for ever:** in workers' caches, and in store volumes with under 30% of garbage. Both now go within `policy.erase_within_s`.
  Test: `tests/api/test_erasure.py`, which searches every node's files.
- **A worker given 256 MiB grew by 287**, with at most 116 in use. We suspected reference cycles, but collecting them changed nothing: the allocator was told to keep
  96 MiB of freed memory whatever the setting. That now scales, and a tenth of the budget is left for bytes in transit. Test: `tests/worker/test_limits.py`.
- **A researcher could make a worker read 768 MiB at a time**, by sending it to the URLs of three tiny chunks. A staged chunk of the wrong size is no longer read.
  Test: `test_a_researcher_cannot_fill_a_workers_memory_through_an_upload_url`.
- **A job never ended while a quick worker garbled what it stored.** After each failed check the chunk went back to the same decoder, because
  it was the only one with room or all others had failed once too; and it is blamed only when another's copy keeps. The simulator showed it in 6 of 100,000
  schedules once it had a long outage of the store. Fix: while another worker is up, the garbler does not decode that chunk again.
  Test: `tests/scheduling/test_simulated.py::test_a_quick_worker_that_garbles_what_it_stores_is_passed_over_even_when_all_others_have_failed_too`.
- **A job never took back a worker that it had quarantined,** even after an administrator had released it, and waited for ever if that was its only
  other machine. (On a pool of just two it was let go and claimed afresh, which hid this.) Fix: once the ledger has the quarantine and the worker is live
  again, the job reseats it. The coordinator's own ban now lapses only with a fresh list of members, not during an outage of the ledger.
  Test: `tests/coordinator/test_blame.py::test_a_job_takes_back_a_worker_that_it_quarantined_once_that_is_released`.
- **A sound decoder was quarantined when its chunk rotted in the store before the check.** Any unreadable copy counted as garbled by its maker. But the store
  has its own checksum, and fails a read over rot, where it returns a garbler's bytes without complaint. Fix: only the latter counts against the decoder.
  Test: `tests/coordinator/test_blame.py::test_a_chunk_that_the_store_loses_before_its_check_is_made_again_and_nobody_is_blamed`.
- **A store node killed within a second of a deletion kept the deleted bytes.** SeaweedFS queues the freeing in memory. A [sweep](bytes-without-a-name.md) now frees them.
  Test: `tests/api/test_erasure.py`.
- **A store node killed during a write never erased anything in that volume again.** A needle without an index entry makes SeaweedFS open the volume read-only.
  The node cuts it off at start. Test: `test_a_volume_whose_last_write_has_no_index_entry_is_still_erased`.
- **A burst of uploads saturated 44 store nodes for minutes.** Every late request went on to every node. [Second attempts are now restrained](a-busy-store.md).
  Tests: `tests/store/test_hedging.py`, `tests/store/test_overload.py`.
- **A full store stayed full for minutes after the job that filled it had failed** (4 of 10 runs, two to each pair of cores). The collector rested a hundred times as long
  as its last listing, so one slow listing stopped it for up to ten minutes. It now goes by the number of prefixes; 10 of 10 passed.
  Test: `test_a_stall_of_the_store_does_not_put_off_collecting`, which failed 3 times in 5 before.
- **A worker given 256 MiB still grew by 261** on two cores, and by 238 to 266 in six more runs, a step with each kind of job. We guessed at chunks waiting for a slow store and
  bounded those: no change, so that is gone again. The cause was holes in the heap, which glibc never gives back by itself. A worker past 60% of its memory now
  trims them after each task, and grew by 174 to 185 in five runs. Test: `tests/worker/test_limits.py`.
- **With every ledger copy emptied at once, two nodes waited for ever instead of refusing.** The last to start took its killed predecessor's word, good for 4 s more, as
  proof that it had announced itself, and left before it had. The others never saw all three empty, and sat in Patroni, which has no deadline. A node frozen while the
  others left missed it too. Waiting out the lease had been tried, and covers only the first case. Now whoever refuses first writes down the words that it saw, each with a
  token, so the note binds those who said them and no later start; and a node with nothing to copy from goes back to the wait that has a deadline.
  Tests: `test_every_copy_emptied.py`, all three of which timed out before.
- **An upload that was run again could return the cohort of the interrupted run:** other genotypes if the file had changed past its first 64 rows, or shared though
  this run was private (found by reading). Both runs have one key, and the first one's completion, still at work in the service, won. Fix: runs share a key only if they
  agree on labels, name and sharing, and the client compares the content hash of what it is given with its own.
  Tests: `tests/client/test_failures.py::test_an_upload_does_not_take_*`.
- **Another user could slip their genotypes into a job that named its cohort by ID,** once that cohort was deleted or unshared, by sharing one with the ID as its name
  (found by reading). Fix: what looks like an ID is never looked up as a name. Test: `test_nobody_can_step_into_the_place_of_a_cohort_by_taking_its_id_as_a_name`.
- **Files split by chromosome were joined across different people** if IIDs repeated in each family and the families came in another order (found by reading). Only IIDs were
  compared; now FIDs are too. Test: `test_split_files_whose_ids_repeat_in_each_family_must_list_the_families_in_the_same_order`.
- **A backup of a rebuilt cluster pruned the snapshots of the lost one** (found by reading). After a disaster, a nightly `backup --keep 1` that ran before the restore destroyed the
  only copy. Fix: `--keep` counts and retires only its own cluster's. Test: `test_backing_up_a_new_cluster_prunes_nothing_of_the_one_that_was_lost`.
- **`--out study.zarr` deleted any Zarr v3 folder of that name,** such as the genotypes themselves (found by reading). Only one with our provenance is replaced now.
  Test: `test_mistakes_are_explained_and_leave_no_job_or_file`.
- **A job waited for ever once three workers had hung on one chunk** while still answering, as on a dead disk, however many spares it had (found by reading). At most three
  may repeat a step, and only those that were down stopped counting. Now one that has had it for two minutes does too. Test: `tests/scheduling/test_hung_chores.py`.
- **A plan had no spare** if exactly p·q workers were alive when its job came, however large the pool (found by the history test, with `split_both` and 4 of 9 alive).
  The planner counted only the living. Now it adds a point for one who will be back. Test: `test_a_plan_has_a_spare_even_while_the_living_only_just_suffice`.
- **A standby on an old disk did not count for half a minute**, waiting for log that the primary no longer had, and a partition in that time stopped the service.
  It now sees that at once. [The story](promoting-a-standby.md#how-long-a-standby-stays-suspect). Test: `test_a_standby_too_old_for_the_primarys_log_is_copied_anew`.
- **Three ledger nodes, all up, elected nobody** after the only disk with the latest timeline was lost. Test: `test_they_do_not_wait_for_a_timeline_that_no_disk_holds`.
- **An exception in one job's machine would have ended its coordinator,** and with it every other job and request there. No such exception is known; it was found by
  reading. Fix: the job alone is let go, and is claimed afresh when its lease lapses. That fix was incomplete: see [poison jobs](poison-jobs.md).
- **A pattern such as `york.*` took a file and its conversion for two chromosomes,** so every marker counted twice and no check could tell (found by reading).
  Fix: a pattern that finds one name in two formats is refused. Test: `test_a_pattern_that_finds_one_file_in_two_formats_is_refused`.
- **A worker that had been down for a minute or more waited up to two more to rejoin** (found in the logs of 568 workers). gRPC in the head was backing off from its address.
  [The story](a-worker-comes-back.md). Test: `test_the_head_keeps_no_connection_to_a_raylet`.
- **A job's `stripes_done` fell to 0** while a new owner had no worker yet (found by the history test on separate machines). It now counts the committed chunks.
  Test: `test_committed_stripes_still_count_while_a_new_owner_has_no_worker`.
- **Confirming uploads fed a store that was already too busy** (32 uploads at once on 44 small store nodes; nothing was confirmed in four minutes). A late batch
  went to one more worker every few seconds without limit, and a client that had waited asked the other coordinators too, each of which began the whole
  upload again. Now every coordinator sends a batch to the same worker, which does it once and remembers a good answer; at most three answering workers have
  one batch, and a fifth of the batches a second worker. `tests/coordinator/test_confirming_under_load.py`.
- **Stopping a node could kill a stranger's process** (found by reading, after unexplained kills on a machine whose pids came round in under a minute). psutil checks for a
  reused pid only until it has once seen the process gone. We now ask first whether it runs. Test: `test_whoever_has_the_pid_of_an_ended_process_is_left_alone`.
- **A rebuilt cluster's backup destroyed the real one, and `restore` took its empty snapshot** (found by trying it from outside). [The story](whose-snapshot.md).
  Found beside it by reading: `--keep` deleted the newest snapshots after the clock had been ahead, the objects of a renamed snapshot, and the last copy of a
  chunk that the store had lost; a cluster that had deleted everything passed for fresh, although its collector would delete what was being restored.
  Tests: `tests/backup/test_incarnations.py`.
- **A reused table could not be repaired once the original job's cohorts were deleted** (found by reading). A repair now takes any cohort with the same
  contents that the table's user may use, and pins it. Tests: `test_a_reused_table_is_repaired_from_its_own_cohorts`, `tests/ledger/test_repair.py`.
- **A cohort's name could come to mean an older cohort, or another user's** (found from outside). [The story](cohort-names.md). Tests: `tests/ledger/test_names.py`.
- **One tall cohort or one large body stalled every coordinator** (found from outside). [The story](one-user-must-not-stall-a-coordinator.md).
  Tests: `tests/api/test_large_requests.py`.
- **A job whose owner always raised ran for ever** (found from outside). [The story](poison-jobs.md). Tests: `tests/coordinator/test_poison_jobs.py`.
- **A faulty worker could approve its own reply, and get a sound one quarantined** (found with a worker whose kernel misread long rows). Only the decoder was barred
  from checking, and anybody could audit. [The rule now](who-may-check.md). Tests: `tests/worker/test_misreading.py`, `tests/scheduling/test_checkers.py`, the simulator.
- **Six ways to an exact table of the wrong genotypes** (found from outside). [The story](the-genotypes-that-were-meant.md). Reading found their relatives: a prefix took
  `york.bed` although `york.pgen` lay beside it, a bare IID in `--keep` kept that ID in every family, `--extract` could find almost nothing, `--autosomes` was ignored for
  arrays, and `keep=[]` for stored cohorts. Tests: `tests/cli/test_meant_inputs.py`, `tests/genotypes/test_mistaken_files.py`, `tests/genotypes/test_frames.py`.
- **One bug in the kernel's row reader defeated the product, the check and `kinmul verify` together** (found by injecting it: 119,544 of 120,000 entries
  were wrong, and all three agreed). The three now share no code. [The story](a-check-of-its-own.md). Test: `tests/check/test_mutants.py`.
- **With a million jobs nothing was collected any more** (found by `benchmarks/long_history.py`). Every pass ran into the ledger's deadline and was rolled back, so deleted
  genotypes would have stayed in the store. [The story](a-million-jobs.md). Test: `tests/ledger/test_long_history.py`.
- **On an operator's own Ray, losing the head emptied the list of workers** (found on separate machines), so jobs were refused as `too-few-workers` until Ray's nodes had
  rejoined. Every restart of a Ray node also gave its worker a new name, which abandoned its cache and would have ended a quarantine.
  Tests: `tests/engine/test_own_ray.py`, `tests/engine/test_rosters.py`.
- **Two live etcd nodes of three could give no service** (one failure of the whole suite, then 11 of 32 runs side by side). [The story](two-etcd-nodes-start-anew.md).
  Test: `test_two_etcd_nodes_replace_the_primary_although_one_of_them_restarted`.
- **A standby panicked on promotion if the primary before had died while sending its first WAL segment** (found in the same runs).
  Test: `test_a_primary_that_died_while_sending_its_first_segment_is_replaced`.
- **A standby on an old disk could pass for caught up** (found by reading). After a power cut the primary lists the old connection for 10 s, with its old position. The
  standby's own server must now agree. Test: `test_a_connection_from_before_a_power_cut_is_no_proof_of_having_caught_up`.
- **On Ceph RGW a signed upload could copy anybody's object** (found by trying it). Running on Ceph also showed that an expired URL was taken for a full store, that an uploader's
  headers could make the store look broken, and that a faulty writer could overwrite an object that had just been mended. [The story](ceph-as-the-store.md). Tests: `tests/ceph/test_rgw.py`.
- **After a power cut the stores received seven times the bytes due, and 110 readers failed** (found from outside). Every failed write sent its body again
  to one node after another, and a download was given up however well it was going. [The story](one-retry-policy.md). Tests: `tests/net/test_overload.py`.
- **An emptied store node said `ready` without its share** if another node was stalled, and objects were lost with the next disk. It had caught up only with those that
  answered. [The store was replaced](stock-seaweedfs.md). Test: `test_an_emptied_node_is_not_ready_without_its_share`.
- **Eight slow connections of one user stopped all uploads**, by holding the write server's whole buffer. Test: `test_uploaders_that_stall_hold_up_nobody`.
- **A store node's restart took 147 s with 100,000 objects**, since it listed every node's keys. Test: `test_a_restart_does_not_go_through_the_objects`.
- **A head that came back from a partition replaced running workers by their former processes** (found on separate machines), which left few or none live for 14 s.
  [The story](stock-ray-and-s3-on-separate-machines.md#what-failed). Test: `tests/engine/test_rosters.py`.
- **A bug that made every worker's tiles unreadable put all six workers in quarantine within 0.11 s** (found by reading). One reader's word was enough, since the
  tile had its checksum. An audit now decides, as for a wrong entry. Test: `tests/worker/test_common_bug.py`.
- **Workers could stay for good on an operator's Ray, holding the store's key** (found by reading). One that was moved while its actor was being created was never killed, a
  driver that stopped did not wait for those already leaving, and it was itself killed after 10 s although its workers may archive for 50. Tests: `tests/engine/test_driver.py`.
- **A store node could act for ever on an old answer** (found by reading), because a poll's thread ended at the first page that it could not read. Test: `tests/store/test_survey.py`.
- **`kinmul doctor` took a full cache for a lack of room** (found by reading). It looked where the cache lay before a node had several workers. Test: `tests/ops/test_doctor.py`.
- **A job that lacked a checker gave no reason, or blamed a bug in kinmul** (found by porting the test). A check on a dead worker still counted as a check, and the
  error that a faulty worker had reported outlived its quarantine. Tests: `tests/coordinator/test_blame.py`.
- **A straggler could set the pace by which it was judged, a worker that had been away got no more work, and a small window could hang a job** (found in simulated time).
  [The story](a-test-for-each-policy.md). Tests: `tests/scheduling/test_policies.py`.
- **A worker that came back repaired was quarantined for a check that it had failed before**, on a pool of two machines. The dispute now goes with the worker that began it.
  Test: `test_a_dispute_between_two_machines_ends_when_the_faulty_one_comes_back_repaired`.
- **When workers were lost, the first substitute got all their products** (16 of 16 in four runs of five), while a second one got none. Points moved only at the next
  survey of the pool. Test: `test_workers_that_join_take_over_from_those_that_drain`.
- **A store node's sound copies were deleted and made again just after it had said `ready`** (found by a fault test, in two runs of three). The node and the leader both listed what its old disk
  lacked, and the slower then ran its stale list. `volume.copy` deletes its target first, so taking the next node away at `ready` could have lost the volume. Nodes now take turns, under an advisory lock
  in PostgreSQL. Letting only the leader repair would not do, since it can miss a quick restart. Test: `test_a_node_on_an_old_disk_is_not_ready_until_it_has_caught_up`.
- **A store node said `ready` before its master had heard from the leader** (found by giving a test its limit of 10 s back). Freezing another follower then cost the leader its majority, and
  writes failed for more than 10 s. Test: `test_a_node_is_not_ready_until_its_master_has_heard_from_the_leader`.
- **A worker left its head when the coordinators returned from an outage** (one failure of the test). They reached the standby 0.3 s sooner, and the probes that had failed
  during the outage still counted. Only probes at which another head serves count now. Test: `test_an_outage_of_the_ledger_and_the_coordinators_moves_no_worker`.
- **An archived tile was lost when a store node was killed 30 ms after writing it** (found by `api/test_erasure.py`, once). Its name stayed and its bytes were erased. The likely cause:
  SeaweedFS records an object before its folder (its pull request 10799), the writer's retry could read the object and took it for stored, and `volume.fsck` walks folders and purges what it does not
  reach. With the folder's row deleted directly, the object was indeed readable and unlisted; the kill itself was not reproduced. A write that finds its object now makes sure that the folder is listed.
  Test: `test_a_write_that_a_killed_store_node_left_without_its_folder_is_completed`.
- **A job hung with every worker's room for tiles full of its own unchecked ones** (one failure of `test_a_table_larger_than_the_workers_room_flows_through_to_the_store`). No checker could
  sync its copy, so nothing could be archived. Unchecked tiles may now take two thirds of `worker.tile_bytes`. Test: `test_unchecked_tiles_leave_room_for_one_that_is_checked`.
- **A worker with 256 MiB used up to 280** (two failures of `test_a_worker_keeps_to_its_memory_on_work_several_times_larger`). It had 72 malloc arenas, although we had asked for one.
  [The story](where-a-workers-memory-went.md). Tests: `test_all_of_a_workers_threads_share_one_heap`, `tests/worker/test_room.py`.
- **A new chunk never reached its second home** (one failure of `test_a_new_cohort_is_multiplied_without_the_store_and_without_one_of_its_homes`). The logs do not say why. But the six workers
  had joined within 0.7 s, just before the upload, and a worker hears of newcomers only with its next assignment, up to 1.5 s later. It offered a chunk once, to the homes that it knew, and did not
  look at the answer. It now offers it for a minute to each home that has not heard. Test: `test_a_new_chunk_reaches_a_home_that_missed_the_first_offer`.
- **A worker with 256 MiB used 267** ([fixed later](where-a-workers-memory-went.md), and the suspicions below were wrong) (one failure of `test_a_worker_keeps_to_its_memory_on_work_several_times_larger`); eight other runs peaked at 208 to 249. Trimming the heap sooner changed
  nothing. Taking 32 MiB from the cache of inputs made it worse (over 310 in two runs of six), probably since tasks then each read their own copy of a chunk. We suspect those copies,
  and tiles that wait for a check, a sync or the archive. Neither has a bound of its own yet.
- **A store node that froze just after its return held up requests for over 10 s.** [Five causes](landing-the-second-design.md), of which one is not fixed.
- **A full store stayed full after a deletion** (found on twelve machines). The writes under way had taken [the room for compacting](room-to-compact.md).
- **One machine that damaged what it received got sound workers quarantined** (found by reading). Its word on a tag or checksum was enough. A checker now fails the tile, so that an audit
  decides, and decoders need a second machine. Tests: the drill `mishear`, and the simulator's vice of that name.
- **A user could store any amount beyond the quota** by confirming new contents under one chunk's number. Test: `test_new_contents_under_one_chunks_number_count_against_the_quota`.
- **Stopping one of several drivers on an operator's Ray removed all workers,** with their caches. Only the last does now. Test: `test_workers_follow_rays_nodes_and_leave_with_kinmul`.
- **A failover of the ledger ended a store node's turn to repair without its knowing** (found by reading), so two nodes could again work from stale lists. It now asks before it copies.
  A node that is frozen between asking and copying is still not stopped. Test: `test_a_store_node_knows_when_a_failover_has_ended_its_turn_to_repair`.
- **Tiles that were never accepted kept their room until the whole table was archived** (found by reading), so a worker that was often late could fill up with them. The job's owner now names the tasks
  that it has abandoned. A worker may not conclude that by itself: a task also leaves its assignment when its tile is accepted. What an owner had in hand when it died still stays until the table is archived.
  Tests: `test_tiles_that_were_never_accepted_leave_their_maker_before_the_table_is_archived`, and the simulator's promise that no holder is told to remove its tile.
- **Two sound workers with different versions of the compressor could disagree on a reduced tile**, since they compared the digests of compressed bytes, and nobody checked
  the bytes that the maker had stored. Found by reading. Fix: the stored bytes travel with the tile, and are expanded to be compared. Test: `tests/reducers/test_agreeing.py`.
- **A kinship job with a minimum reserved the room of a dense table**, 40 GB for 100,000 samples, so a quota could refuse an answer of 1 MB. Found by reading. Fix: its reservation
  starts small and grows. Test: `tests/reducers/test_on_workers.py`, `tests/ledger/test_admission.py::test_a_sparse_answer_outgrows_its_reservation_only_while_there_is_room`.
- **A file in a format that kinmul does not read was called "neither a file nor a stored cohort"**, and a `.pvar`'s negative positions were kept although plink2 excludes those markers. Tests: `genotypes/test_as_plink_reads.py`.
- **A decoder that garbled every reply it received was chosen for ever** (found by the simulator, in one schedule of 10,000). After an outage all workers had failed once at the tile, and
  one failure counted as much as a hundred. They are now counted. Test: `test_a_decoder_that_mishears_is_passed_over_even_when_all_others_have_failed_once`.
- **A worker spun for ever on an HTTP answer without a body** (found when probes first answered 204). aiohttp never ends the chunks of such an answer after the first in a process.
  Test: `test_answers_that_cannot_have_a_body_end`.
- **A saturated coordinator or driver had over a quarter of the tiles multiplied twice** ([found with stand-in workers](a-thousand-workers.md)). Test: `test_a_coordinators_own_lag_makes_no_task_late`.
- **A reader of a table whose archiving was slow would have given up after 75 s** ([found by 110 readers](many-readers.md)). Test: `test_a_reader_is_told_to_ask_again_for_as_long_as_its_table_is_being_archived`.
- **Lost tiles reopened their job a few at a time**, so that it reached epoch 127 after all workers were wiped. Test: `tests/archive/test_losses.py`.
- **On workers with many cores, parity ended too late to pass a straggler** (found in simulation). Test: `test_on_workers_with_many_cores_parity_is_ready_when_the_grid_is`.
- **A worker confirmed a chunk that it had compressed itself without ever expanding it** (found by reading). Reading the chunk back from the store had done that, until the store's MD5 took its place. One wrong
  bit would have lost a confirmed cohort. Test: `test_a_chunk_that_a_worker_compresses_wrongly_is_not_confirmed`.
- **Jobs on a filtered copy of a colleague's cohort were missing from the colleague's audit log** (found by use). `kinship` makes such a copy unasked if the cohort has an X, so after an erasure
  nobody could have found those results. Test: `test_a_copy_of_a_colleagues_cohort_lasts_no_longer_than_the_share`.
- **A test's link could not bind its port** (one failure of `test_a_coordinator_that_reaches_no_worker_leaves_its_job_to_another`). It was the one server without `SO_REUSEADDR`, on a port that an earlier cluster had just left.
- **Not explained: a repair of two tiles with three of six workers paused showed no progress for two minutes** (one failure of `test_a_reader_does_not_wait_for_paused_holders`, before the scheduler's hangs above were fixed).
  The logs end with the repair's start. It did not recur in 14 tries with three or four paused at a commit of that minute, nor in 14 later, nor in 1,500 simulated repairs that begin with workers down.
- **A relationship matrix of over 300,000 markers was refused** on workers with the default memory (found by reading). A task made all terms at once, in 64 bits. It now makes them
  in slabs, and the check one limb at a time. Tests: `test_a_matrix_of_a_million_markers_fits_the_default_memory`, `test_terms_take_no_more_memory_than_the_planner_allows`.
- **One damaged page of a single node's names kept it from ever becoming ready** (4 failures in 44 runs of `test_a_damaged_database_of_names_costs_no_further_object[table]`). If the page held or led to the name of
  the node's own note, the node tried for ever to rewrite that note. It now asks SQLite, says that the file is damaged, and goes on. The test was wrong too: SeaweedFS's table has no row IDs, so there
  were no "table" pages, and it damaged whichever pages held a random name. One time in ten that was an interior page, which hides over 100 names by itself. It now chooses a leaf, an interior page and the
  note's leaf, and demands every object whose name SQLite can still find, where it had allowed any 99 to be lost.
- **The `export` lines that `kinmul up` prints left the token empty if the folder's name had a space** (found by reading). Test: `test_the_export_lines_that_it_prints_can_be_pasted_into_a_shell`.
- **`KINMUL_TIMEOUT=30s` ended every command in a traceback** (found by use). Test: `test_mistakes_are_explained_and_leave_no_job_or_file`.
- **A test's cancelled writer wrote behind its deletion** (one failure of `test_what_a_kill_cut_off_is_erased_once_its_table_is_deleted`). The one object left had a name, and its ID dated it 0.14 s after the last restart. The test
  blocked its event loop while the node restarted, so the cancellation had not reached the write. It now waits for its writers to end. In a cluster, the repeated scans of a tombstone remove such late writes.
- **A sparse answer could fill the bundled store and hold up every user** (found by reading). Its growth was held only against a size that a setting gave. Once a full store no longer
  failed running jobs, such a job waited until it was cancelled, and no other started meanwhile. Test: `test_a_sparse_answer_cannot_fill_a_store_whose_size_is_only_measured`.
- **A restore into a surviving bucket could lose what it wrote to a late DELETE**, a late copy of a ledger call could bring back a deleted ID, and a complete upload still got signed URLs
  ([found by reading](late-deletes.md)). Tests: `store/test_late_requests.py`, `ledger/test_late_calls.py`.
