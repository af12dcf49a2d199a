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
  reading. Fix: the job alone is let go, and is claimed afresh when its lease lapses. One that fails every time is still tried for ever, with a line in the log each time.
  Test: `tests/coordinator/test_runner.py`.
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
