# The promises at full strength

Halving the manual after 9484253 dropped or weakened forty promises, and left twenty-three contradictions. A promise is kept by making it true, so each got its sentence back and a test, or became a bug.

*Back* means that the system had kept it, and only the sentence had gone. *Mended* means that the system had to change. Pages are in `docs/`, and tests in `tests/`. Where a promise has many parts, the tests
of the others lie beside those that are named. No test asserts "within seconds" or "within milliseconds", since tests have no timings: they show the mechanism, such as a collector that passes every 5 s.

The tests were first chosen by their names. When their bodies were read, those for A10, B7 and B15 showed something else, and were replaced. A lost `.grm.N.bin` (A26), a cancelled job's tiles (A30) and
another account's folder (A35) had no test, and got one. None of the named tests measures A20's five times the contents.

Five hold only in part: A2, A19, A40, B6 and B16. For each, a passing test shows the part that holds, and an expected failure in the same row shows the open bug.

We considered bringing the old pages back, which would have doubled the manual. A sentence where its reader looks was enough.

## Weakened or gone

| | what | verdict | page | tests |
| --- | --- | --- | --- | --- |
| A1 | a damaged store node heals | mended | store.md | `store/test_catching_up.py -k a_node_with_damaged_files`, `store/test_replicated.py -k a_daemon_that_dies` |
| A2 | two store nodes serve after a power cut | mended for three nodes; **open** for more ([N1201](bugs/N1201-a-larger-store-waits-for-every-node.md)), and if a ledger node is dead too ([N1380](bugs/N1380-two-ledger-nodes-wait-for-the-third.md)) | store.md | `store/test_two_of_three.py -k two_serve_again`, `open_bugs/test_larger_stores.py -k three_of_four`, `integrity/test_two_ledgers.py -k two_sound_replicas` |
| A3 | no job waits for a slow worker | mended: exact PCA has three keepers where they fit | pca.md | `steps/test_kept_matrix.py -k of_three_keepers` |
| A4 | the code | the manual is true | algorithm.md, promises.md 3 | `coordinator/test_parity.py -k every_grid_code_decodes` |
| A5 | `verify` tests every kind of result | mended; it names what it takes as given | using.md, pca.md, pc-relate.md | `pc_relate/test_job.py -k verify_rechecks_the_components`, `steps/test_weak_components.py -k verify_finds_an_omitted` |
| A6 | a filtered panel's hash | the manual is true, and reuse is back | stored-cohorts.md | `client/test_stored_filters.py -k a_result_is_reused_between` |
| A7 | the unrelated set | changed on purpose | kinship.md | `reducers/test_unrelated.py -k the_set_is_at_least_as_large` |
| A8 | the default matrix | changed on purpose | grm.md | `cli/test_grm.py -k the_default_leaves_out_monomorphic` |
| A9 | signed URLs end with their gateway's node | changed on purpose | http.md | `gateway/test_reading.py -k a_url_that_was_heard` |
| A10 | an erasure fails a colleague's job | changed on purpose | sharing.md | `ledger/test_erased_inputs.py -k a_queued_job_has_failed`, `api/test_page.py -k a_failed_job_shows` |
| A11 | a restore gives no access back | changed on purpose | backup.md | `backup/test_incarnations.py -k by_default_no_access` |
| A12 | room for a large job | back | limits.md | `ledger/test_room.py -k room_is_held_back_only_when`, `ledger/test_room.py -k no_room_is_held_back_while` |
| A13 | deletion within seconds; late writes; a node that returns | back | promises.md 7 | `api/test_upkeep.py -k what_is_deleted_leaves`, `store/test_late_requests.py -k what_late_puts`, `api/test_erasure.py -k a_deleted_cohort_leaves` |
| A14 | a late DELETE removes nothing else | back | promises.md 6 | `store/test_late_requests.py -k deletes_that_are_held` |
| A15 | no stall of 90 s | back | promises.md 3 | `history/test_single.py -k the_default_cluster`, `history/test_stalls.py -k an_outage_of_three_minutes` |
| A16 | nodes rejoin | back | failures.md | `ops/test_rejoining.py -k a_node_that_ray_has_dropped`, `ops/postgres_ha/test_etcd_members.py -k each_in_turn`, `store/test_catching_up.py -k an_emptied_node` |
| A17 | refusals give numbers, in the same words, and only while true | back | using.md, promises.md 7, http.md | `api/test_upkeep.py -k the_quota_refuses_with_its_numbers`, `api/test_privacy.py -k what_is_not_yours`, `history/test_checker.py -k an_upload_may_be_refused` |
| A18 | connections are bounded and shared | back | http.md | `ops/test_strangers.py -k half_sent_requests`, `api/test_turns.py -k another_user_is_served` |
| A19 | small jobs pass at once | back; two gaps were closed later ([N1132](bugs/N1132-small-jobs-can-wait-behind-larger-ones.md)) | limits.md | `worker/test_priority.py -k a_product_is_paused`, `worker/test_link.py -k an_urgent_job`, `scheduling/test_fairness.py -k a_tiny_job_passes` |
| A20 | room on Ceph | changed on purpose | capacity.md | `store/test_room.py -k replicas_refuse_once` |
| A21 | data passes through gateways | changed on purpose | operating.md | `deploy/test_firewall.py -k a_job_runs_behind_the_rules` |
| A22 | retries, withdrawals, and giving an upload up | back | http.md | `api/test_submissions.py -k a_key_outlasts_one_cohort`, `client/test_failures.py -k a_late_copy_of_a_refused`, `ledger/test_derived.py -k giving_up_an_upload` |
| A23 | a refused call leaves no upload and no share | back; a late copy broke it ([N1085](bugs/N1085-a-refused-request-is-carried-out-later.md)) | using.md, sharing.md | `client/test_bad_input.py -k a_refused_call_leaves`, `cli/test_commands.py -k a_share_or_a_group_with_a_misspelt` |
| A24 | refused outputs, prefixes and sets | back | using.md, files.md, kinship.md | `cli/test_result_files.py -k an_output_replaces_neither`, `genotypes/test_files.py -k a_pattern_that_finds_one_file`, `genotypes/test_identity.py -k an_unrelated_set_is_not_listed`, `cli/test_meant_inputs.py -k no_way_to_kinship_counts_x` |
| A25 | refused files | back | files.md | `genotypes/test_as_plink_reads.py -k the_padding_of_a_bed`, `genotypes/test_misread_inputs.py -k arrays_in_the_order_of_a_shell` |
| A26 | `verify` compares FIDs and counts | back | grm.md | `client/test_verifying_labels.py -k wrong_families`, `client/test_verifying_labels.py -k a_matrix_that_has_lost` |
| A27 | a repair leaves the job done; an unreadable input fails it | back | promises.md 1 and 6 | `api/test_upkeep.py -k a_reported_tile_is_recomputed`, `store/test_giving_up.py -k an_object_that_alone`, `worker/test_rot.py -k an_input_that_rots` |
| A28 | who is quarantined | back | promises.md 2 | `worker/test_drills.py -k the_culprit_is_quarantined`, `reducers/test_agreeing.py -k a_reducer_that_never_repeats` |
| A29 | filters under faults | back | stored-cohorts.md | `coordinator/test_receipts.py -k no_cohort_is_stored_if`, `client/test_stored_filters.py -k frozen_and_killed_workers` |
| A30 | tiles on workers' disks | back | promises.md 6 and 7, settings.md | `archive/test_waiting.py -k a_deleted_table_leaves`, `worker/test_limits.py -k a_worker_whose_disk_is_full`, `archive/test_relaying.py -k a_coordinator_archives`, `archive/test_leftovers.py -k a_cancelled_job` |
| A31 | backups are private, and bear faults | back, with a new test | backup.md | `backup/test_accepting.py -k an_interrupted_backup`, `backup/test_marks.py -k a_backup_outlives`, `backup/test_marks.py -k nothing_is_collected_or_backed_up` |
| A32 | a stray ledger deletes and overwrites nothing | back | backup.md, promises.md 6 | `backup/test_claims.py -k neither_collects`, `ops/postgres_ha/test_old_disks.py -k a_disk_that_knows_a_mark` |
| A33 | PostgreSQL's settings, clocks and failover are checked | back; `fsync` and `full_page_writes` had no test | operating.md | `ops/test_single_ledger.py -k an_operators_own_server`, `ledger/test_own_postgresql.py -k a_database_of_another_encoding`, `ops/test_up.py -k the_doctor_notices_a_wrong_clock` |
| A34 | reads and logs are bounded | back | operating.md | `ledger/test_long_history.py -k no_call_reads`, `ops/test_children.py -k a_log_stays_bounded` |
| A35 | keys, ports, folders and audit entries | back | security.md, sharing.md | `store/test_access.py -k the_s3_key_administers`, `ops/test_strangers.py -k the_ledgers_password`, `ops/test_strangers.py -k a_dead_nodes_port`, `ops/test_strangers.py -k a_folder_of_another_account`, `api/test_privacy.py -k the_audit_log_tells`, `client/test_stored_filters.py -k a_copy_of_a_colleagues` |
| A36 | a full Ceph node; the weekly check; a failed `up` | back; the weekly check had no test | store.md, operating.md | `history/test_half_alive_replicated.py -k the_replicated_cluster`, `store/test_replicated.py -k ceph_checks_all_copies`, `ops/test_up.py -k options_with_which`, `ops/test_up.py -k it_restarts_nothing` |
| A37 | workers on your own Ray | back | ray.md | `engine/test_own_ray.py -k workers_that_ray_has_dropped`, `engine/test_own_ray.py -k workers_follow_rays_nodes`, `ledger/test_known_machines.py -k a_quarantine_outlasts` |
| A38 | the page saves what `fetch` does; errors as JSON | mended | http.md, using.md | `pc_relate/test_job.py -k the_page_has_the_files`, `cli/test_commands.py -k the_steps_can_be_taken` |
| A39 | Ray's users can read the token | `up --ray` is refused unless they are trusted ([N913](bugs/N913-rays-users-read-the-token.md)) | ray.md | `ops/test_layout.py -k no_secret_is_put` |
| A40 | strangers use up connections | **open** again ([N162](bugs/N162-other-programs-ports-are-unbounded.md)) | README.md, security.md | `deploy/test_firewall.py -k a_job_runs_behind_the_rules`, `open_bugs/test_local_strangers.py -k callers_without_the_password` |

## Contradictions

| | what | verdict | page | tests |
| --- | --- | --- | --- | --- |
| B1 | a slow worker and exact PCA | mended, as A3 | pca.md | `steps/test_kept_matrix.py -k of_three_keepers` |
| B2 | two machines agree on counts | mended | architecture.md | `coordinator/test_second_opinions.py -k a_lone_machines_count` |
| B3 | `verify` trusts nothing | mended, as A5 | using.md | `pc_relate/test_job.py -k verify_rechecks_an_unrelated_set` |
| B4 | `/pairs` and `/text` have no hash | the manual is true; the page believes neither | http.md | `api/test_page.py -k neither_pairs_nor_sample_ids`, `api/test_page.py -k a_file_that_a_coordinator_has_changed` |
| B5 | a damaged store node | mended, as A1 | store.md | `store/test_catching_up.py -k a_node_with_damaged_files` |
| B6 | without any one node | the manual and the help now name the power cut, which is **open** as in A2 | store.md, failures.md, operating.md | `history/test_replicated.py -k every_role_is_struck`, and those of A2 |
| B7 | reading while the store is down | the manual is true | promises.md 6 | `history/test_lost_tiles.py -k results_of_many_tiles` |
| B8 | why a job fails | the manual is true | promises.md 1 | `ledger/test_room.py -k an_answer_that_outgrows`, `coordinator/test_poison_jobs.py -k a_job_that_breaks_every_owner` |
| B9 | spares, and both inputs | the manual is true | promises.md 3 | `planning/test_planner.py -k spares_are_twelve_percent`, `planning/test_planner.py -k by_default_both_inputs` |
| B10 | a lost rack | the stronger sentence stands | promises.md 3 | `scheduling/test_racks.py -k a_job_outlasts_a_rack` |
| B11 | what needs no token | the manual is true | promises.md 7, security.md | `api/test_privacy.py -k every_route_but_two` |
| B12 | who cancels | the manual is true | sharing.md | `api/test_privacy.py -k administrators_see_and_cancel` |
| B13 | the help of `cohorts delete` and `groups add` | the help is true | `--help` | `growing/test_appending.py -k a_deletion_spares_a_batch`, `ledger/test_passing_on.py -k a_groups_result_reaches_only_members_to_whom_its_input_was_open` |
| B14 | exceptions to revoking and erasing | mended for late requests and kept files; the rest is listed | promises.md 7 | `backup/test_accepting.py -k an_old_ledgers_tokens`, `folder/test_conversion.py -k old_files_in_doubt_keep_only` |
| B15 | memory for millions of markers | the manual is true | limits.md, pca.md | `planning/test_planner.py -k a_million_markers`, `pc_relate/test_arithmetic.py -k millions_of_markers`, `worker/test_long_tallies.py -k two_tallies` |
| B16 | a large job is never starved | mended; one gap is **open** ([N1138](bugs/N1138-a-job-waits-for-room-until-something-is-deleted.md)) | limits.md | `ledger/test_room.py -k later_jobs_cannot_take_that_room`, `open_bugs/test_long_waits.py -k later_cohorts` |
| B17 | the store's port | mended | security.md | `deploy/test_firewall.py -k a_job_runs_behind_the_rules` |
| B18 | who can read `cluster.toml` | the manual is true | security.md | `ops/test_machines.py -k the_pools_file_starts_no_other_role` |
| B19 | the order of starts | mended | failures.md | `ops/test_machines.py -k nodes_started_in_any_order`, `integrity/test_every_order.py -k no_order_of_faults` |
| B20 | Zarr 3 or 2 | the manual is true: it has both | using.md | `client/test_tables.py -k xarray_opens_a_saved_table` |
| B21 | the page searches all pairs | both are true, since the page reads the tiles | http.md | `api/test_page.py -k all_pairs_are_searched` |
| B22 | the bucket's policy | the file has left deploy/, and only a test of earlier buckets uses it | s3.md | `ceph/test_rgw.py -k a_backup_is_restored_into_another_bucket` |
| B23 | the lists of bugs and promises | R11 is fixed, and the list has P1 to P137 | developing.md, tests/blackbox/promises.md | `open_bugs/test_lists.py -k each_that_has_been_shown` |
