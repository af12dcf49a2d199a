# The figures that were asked for, and those that were measured

This entry puts each figure of issues 10, 11, 12 and 14 beside its measurement. The figures were taken during the work, on the commits that the sources name,
and were not measured again. Most of those commits are not in the history of `main`, and some sources name none. Where a row names a test, the test exists, but it was not run for this entry.
Times are medians, with the worst run and the number of runs in brackets.

## Missed

- **Issue 11.** The code that starts, connects and stores has 5,201 lines, and the target was under 4,000. With a million jobs, one API call took 1.075 s. The store's daily erasure and a full scrub
  grow with what is stored. The store received 1.55x the bytes due over a whole run with a power cut, though 1.31x after the cut. In the last history test on separate machines, 16 jobs stalled. `make quick` took 74 s.
- **Issue 12, against 3f03ce4.** On one machine, traffic of small jobs is still 1.2x to 1.6x slower. No cold job is 2x faster (1.15x to 1.95x), and a warm lookup is 3.0x faster instead of 4x. Archiving 60,000² and 200,000² takes longer than 3f03ce4 took until done,
  and a block of those tables can take over a second (10.6 s at worst). Several figures have fewer than three runs, and large tables were compared only by samples.
- **Issue 12, stragglers.** A small job's worst trial took 1.58x the healthy time. With a straggler, a small job takes 1.03 of the uncoded time, and a healthy medium one takes 1.154.
  Running the last wave twice wins for small jobs. The uncoded small jobs had half as many workers. The 5x over numpy holds only in the median with 6 workers.
- **Issue 14.** The standardised matrix is only 1.6x as fast as plink2 when plink2 keeps to 8 threads.

## Not recorded

- **Issues 10 and 11.** A passing `make test` on the final source, and the time of `make quick` on an idle machine. The store's bytes after a power cut under the present scheduler and archive.
- **Issue 12.** A warm 200,000² in the second series. The time until downloaded for cold jobs and for 200,000². Common variants above 15,000². Ray calls for each worker on a real pool.
- **Issue 14.** The size of a sparse answer at 60,000 markers; it was measured at 4,000.

## Issue 10

| asked | measured | outcome | source |
| --- | --- | --- | --- |
| 1. No worker approves its own product; 5 of 32 tables were wrong | `test_every_table_is_exact_and_only_the_culprit_is_quarantined` runs the drill `misread`. | met | [test](../tests/worker/test_misreading.py), [journal](who-may-check.md) |
| 2. At least 30 injected bugs, and no wrong table | 47 bugs, 41 of them in the kernel, encoder and decoder. No wrong tile passed. On a cluster of four workers, once each, none gave a wrong table; 10 were not reached there. The list has grown since. | met | [journal](a-check-of-its-own.md), [test](../tests/check/test_mutants.py) |
| 2. No shared code; a start-up test at real marker counts | `test_the_product_the_check_and_verify_run_no_code_of_each_other`. The start-up test reaches 1,100,003 markers. | met | [test](../tests/check/test_independence.py), [journal](a-check-of-its-own.md) |
| 3, 8. A file does not shadow a cohort; Python has the same defaults | `test_a_word_that_names_a_cohort_and_files_is_refused`, `test_no_way_to_kinship_counts_x_unasked` | met | [tests](../tests/cli/test_meant_inputs.py) |
| 4. A name means one thing | `test_a_name_never_returns_to_an_older_cohort`, `test_a_shared_name_never_passes_to_another_user` | met | [tests](../tests/ledger/test_names.py) |
| 5, 6. Losing most markers, and duplicates, are refused | `test_aligning_may_lose_half_of_the_markers_and_no_more`, `test_an_imputed_file_is_read_by_its_hard_calls_and_not_thinned`, `test_a_pattern_that_finds_a_chromosome_and_a_copy_of_it_is_refused`, `test_duplicate_sample_ids_are_refused_among_the_samples_kept` | met | [tests](../tests/genotypes/test_mistaken_files.py) |
| 7. Labels of pandas and xarray are used | `test_columns_in_another_order_are_matched_by_name`, `test_named_axes_say_which_are_the_samples_and_ids_are_kept` | met | [tests](../tests/genotypes/test_frames.py) |
| 9. A rebuilt cluster loses no backup | `test_a_rebuilt_cluster_prunes_nothing_and_its_empty_snapshots_are_passed_over` | met | [test](../tests/backup/test_incarnations.py) |
| 10. One user stops nobody; the stalls were 80 s and 22 s | Beside bodies of 120 MB, another user's small job took 0.08 s (0.48), against 0.04 s (0.07) alone. Beside twelve jobs of 252,000 tiles it took 0.83 s (2.54). The number of runs is not given. A tall cohort is refused in `test_a_table_of_too_many_tiles_is_refused`, but was not timed again. | met | [journal](one-user-must-not-stall-a-coordinator.md), [test](../tests/api/test_large_requests.py) |
| 11. A poison job fails with its reason | `test_a_job_that_breaks_every_owner_fails_with_its_reason` | met | [test](../tests/coordinator/test_poison_jobs.py) |
| 12. The etcd test passes 50 times in a row under load | Its file passed 52 times in a row, 13 copies side by side on ten cores, at a load of 39 to 77. Before, 11 of 32 runs failed. | met | [journal](two-etcd-nodes-start-anew.md) |
| 12. A narrower window after a standby's reboot, which `doctor` reports | After a clean stop, commits resumed in 4.3 to 5.2 s (3 runs). If the primary died after a killed standby was started, they resumed in 0 of 3 runs at 0.5 s, 4 of 9 at 1 to 2 s, and 3 of 3 at 3 s. `test_a_disk_from_an_earlier_clean_stop_does_not_count_and_doctor_says_so` | met | [journal](a-restarted-standby.md), [test](../tests/ops/postgres_ha/test_restarted_standby.py) |
| 12. Failing tests keep their logs | `test_only_the_failed_test_keeps_logs_and_its_report_names_them` | met | [test](../tests/test_logs.py) |
| 13. A reused table can be repaired | `test_a_reused_table_is_repaired_from_its_own_cohorts` | met | [test](../tests/api/test_upkeep.py) |
| 14. The README names `make test`, and commits by hash | It does both, but its commits `00e7ee4`, `dc77371` and `14d6f5c` are not in the history of `main`. | met in part | [README](../README.md) |

## Issue 11

| asked | measured | outcome | source |
| --- | --- | --- | --- |
| 1. The fault, history and safeguard tests pass, and removed tests are listed | The tests exist and the list is kept. No passing run of the whole suite on the final source is recorded. | not recorded | [history test](../tests/history/test_replicated.py), [safeguards](../tests/test_safeguards.py), [list](tests-that-went-with-their-mechanism.md) |
| 1. The history test is as strict as before | Its stall check is now stricter. At `1997865`, on 330 workers with 4,566 jobs and 845 faults, nothing was wrong or lost, but 16 jobs stalled (1 run). | **missed** for stalls | [promises](verdicts-on-the-promises.md#on-separate-machines) |
| 1. 256 of 300 with 300 processes on ten nodes | `test_the_table_is_exact_with_workers_frozen_in_mid_job_and_left_so` asserts 300 processes. It is skipped under 80 GB or 16 cores. | met | [test](../tests/coordinator/test_three_hundred_workers.py) |
| 1. `kinmul up` within three minutes on 32 cores | 43 s for 300 workers on ten nodes, and 16 s for 40 nodes, on a busy machine (1 run each). | met | [journal](stock-ray.md#what-it-costs) |
| 2. Exact through faults on at least 20 machines, with TLS and plain Ray | 48 machines at `39cfc5a`, with the former scheduler: 3,418 jobs and no promise broken. Each fault was struck once. The longest time with no job done was 18.2 s. | met | [journal](stock-ray-and-s3-on-separate-machines.md), raw (`benchmarks/results/faults-on-machines/plain-ray.json` at 9484253) |
| 2. Under 1.5x the bytes due after a power cut of everything | 1.31x after the cut (1 run). Over the whole run it was 1.55x (2 runs), and 1.37x with no fault. All are at `39cfc5a`, before the archive existed. | met after the cut; **missed** over the whole run | [journal](stock-ray-and-s3-on-separate-machines.md#the-bytes-that-the-store-receives), raw (`benchmarks/results/faults-on-machines/store-bytes.json` at 9484253) |
| 3. Every API call within a second with a million jobs | At first the slowest route took 0.33 s (0.47; 5 calls). With the audit log it took 0.54 s (0.71), and erasing the busiest user's data took 1.075 s (1 call). | **missed** by one route | raw (`benchmarks/results/long-history/after.txt` at 9484253), later raw (`benchmarks/results/long-history/with-audit-log.txt` at 9484253) |
| 3. No restart, scrub or collection in proportion to all that was stored | A coordinator restarts in 1.8 s and the ledger in 3.5 to 4.3 s (2 runs; 1.1 s with 20,000 jobs). A pass of collection took at most 0.16 s. But a full scrub grows with what is stored, and the store's daily erasure reads every name: 25 to 43 s for 100,000. | **missed** in part | [journal](a-million-jobs.md), [store](stock-seaweedfs.md), [test](../tests/ledger/test_long_history.py) |
| 4. Under 4,000 lines, from 6,050 | 5,201, without `ops/backup/`. Later work has added to these folders. | **missed** | [journal](owning-less.md) |
| 5. Old against new, in turn; report the loss | At `39cfc5a`, 3 runs each on 32 cores, a warm job took 1.25x as long and a cold one 0.96x. Traffic took 1.21x to 1.30x in the median, and 1.27x to 1.52x at worst. | met | [journal](stock-ray.md#what-it-costs), raw (`benchmarks/results/one-machine/stock-ray.txt` at 9484253) |
| 5. The next issue wins the loss back | At `ac4e05c`, 3 runs each, the same small traffic took 1.21x to 1.57x in the median, and up to 1.95x at worst. | **missed** on this traffic | [journal](stock-ray.md#traffic-again-with-the-grid-code-and-the-archive) |
| No successor to the restart of 147 s with 100,000 objects | 3.2 s and 12 s on three nodes, and 1.6 s and 1.3 s on one. | met | [journal](stock-seaweedfs.md#what-our-own-store-did-better) |
| No successor to the early `ready` or the stopped uploads | `test_an_emptied_node_is_not_ready_without_its_share`, `test_uploaders_that_stall_hold_up_nobody` | met | [test](../tests/store/test_catching_up.py), [test](../tests/store/test_overload.py) |
| No write storm of 7x, and 110 readers do not fail | Writes came to 1.20x against a fake S3, where 3f03ce4 sent 7.3x to 7.5x (2 runs). 110 readers got 579 MB/s and none failed (1 run). | met | [journal](one-retry-policy.md#measured), [readers](traffic-on-the-reference-pool.md) |
| `make quick` in a minute | It took 74 s before it grew by a third. It has since been cut from 1,220 to 872 CPU-seconds, but was not timed on an idle machine. | **missed** when last timed | [journal](names-and-types.md#make-quick) |

## Issue 12

Rows 1 to 3 and 5 ran on 110 one-core workers and 12 store nodes, without TLS, on rare variants. They are from the second series unless they say otherwise; its machines were about 1.5 times slower than those of the first.
"Race" is [the journal's entry](the-code-against-not-coding.md), and "old" is 3f03ce4.

| asked | measured | outcome | source |
| --- | --- | --- | --- |
| 1. 2x for a small job with its uploads | 1.95x: 1.67 s (2.04; 5) against 3.26 (3.88; 3). In the first series it was 1.8x. | **missed** | [new][new], [old][old] |
| 1. 2x for 15,000² cold | 1.15x: 3.86 s (4.08; 3) against 4.42 (5.11; 3). | **missed** | [new][new], [old][old] |
| 1. 2x for 15,000² warm | 2.5x: 1.17 s (1.24; 5) against 2.90 (3.36; 3). | met | [new][new], [old][old] |
| 1. 2x for 60,000² cold | 1.4x: 14.1 s (16.1; 3) against 19.4 (19.7; 3). | **missed** | [new][new], [old][old] |
| 1. 2x for 60,000² warm | 2.2x: 6.9 s (7.1; 4) against 15.5 (15.7; 3). | met | [new][new], [old][old] |
| 1. 2x for 200,000² A·Aᵀ | Cold, 1.7x: 45.2 s (49.8; 3) against 78.7 (84.1; 3). In the first series it was 1.98x cold and 3.0x warm (1 run each; the new runs are not in the raw files). | **missed** | [new][new], [old][old], [race][race] |
| 1. 4x for a warm lookup | 3.0x: 1.48 s (1.77; 5) against 4.47 (1). Two more old runs took 6.2 s and would give 4.2x, but were not counted as warm. The first series gave 2.3x. | **missed** | [new][new], [old][old], [race][race] |
| 1. Report common variants too | 2,000²: 1.6x with uploads (1 run) and 1.9x warm (2). 15,000²: 1.1x cold (1) and 1.4x warm (2). | larger sizes not recorded | new (`benchmarks/results/reference-pool/sizes-final-common.jsonl` at 9484253), old (`benchmarks/results/reference-pool/sizes-final-common-3f03ce4.jsonl` at 9484253) |
| 1. Archived no later than the old was done: smaller jobs | Small with uploads 1.88 s (2.40), 15,000² cold 4.17 (4.43) and warm 2.14 (3.21), lookup 3.11 (3.73). | met | [new][new] |
| 1. The same: larger jobs | 60,000² cold 25.4 s (26.6) against 19.4, and warm 20.8 (26.0) against 15.5. 200,000² took 143 s (1) against 78.7. | **missed** | [new][new] |
| 1. Say how much comes from deferring the archive | All of the gain for 60,000², 200,000² and a warm small job, and about half for a warm 15,000² (first series). With `wait_for_archive`, 60,000² took 19.8 s cold (1) and 17.3 warm (2), against the old 16.8 and 11.9 (first series). | met | [race][race], raw (`benchmarks/results/reference-pool/sizes-waiting.jsonl` at 9484253) |
| 1. Until downloaded gets shorter | Warm 2,000²: 0.65 s (0.74; 5) against 0.79 (3). Warm 15,000²: 5.0 (2) against 5.3 (1), but 4.8 against 4.7 in the first series (2 each). There, 60,000² took 50.6 against 51.8 and a lookup 7.4 against 7.6 (1 each). | met narrowly, **missed** once; cold jobs and 200,000² not recorded | [new][new], [old][old], [race][race] |
| 1. A random block at "done" within a second | At worst 0.32 s for 2,000², 0.41 for 15,000² and 0.92 for a lookup. A warm 60,000² took 0.92 s (1.44; 4), and 200,000² took 3.05 (10.6; 3). | **missed** for the two largest | [new][new] |
| 1. At least three runs each, and every table checked | The counts are given above. No compared entry was wrong, but most large tables were compared only by random blocks. The first series' two new tables of 200,000² were not compared. | **missed** in part | [race][race] |
| 2. One straggler: median within 1.15x | Small 1.12x: 0.248 s (20 trials) against 0.221 (10). Medium 1.11x: 1.037 s (20) against 0.937 (5). | met | [raw][struck] |
| 2. One straggler: worst within 1.5x | Small 1.58x (0.350 s), and 1.9x in the first series. Medium 1.46x (1.369 s). | **missed** for small | [raw][struck], [race][race] |
| 2. N − pq struck: median within 1.5x | First series only. Small 0.128 s (0.163; 7, and an eighth of 0.253 was not counted) against 0.158 healthy. Medium 0.66 s (1.35; 8) against 0.606. | met | raw (`benchmarks/results/reference-pool/stragglers-third.jsonl` at 9484253) |
| 2. A paused store node adds under 10% | First series only: 0.122 s against 0.122, and 0.57 against 0.61. There is no raw file and no count of runs. | met | [race][race] |
| 3. At most 0.85 of the uncoded time with a straggler | Small 1.03 and medium 0.81 (20 trials each); by the means, medium is 0.90. The first series gave 1.05 and 0.90. | **missed** for small; met for medium in one series of two | [raw][struck], [race][race] |
| 3. At most 1.15 of it when healthy | Small 0.96 (10 runs), and medium 1.154 (5). | **missed** for medium | [raw][struck] |
| 3. The baseline has the same workers and its best settings | Uncoded small jobs had 24 workers, and coded ones 48. In the first series, 36 were no faster than 24. | **missed** for small | [race][race] |
| 3. Against running the last wave twice | With a straggler, small jobs took 0.248 s against its 0.217. Medium ones took 1.037 s against 1.055, and when healthy 23.2 CPU-seconds against 24.1. The journal says why. | **missed** for small; met for medium | [raw][struck], [race][race] |
| 4. At least 5x numpy on 32 cores | At `dc77371`, with 6 workers, 3.88 s (4.09; 3) against 20.4: 5.26x, and 4.99x at worst. With 16 workers, 4.96x, and 4.89x at worst. | met in the median with 6 workers, otherwise **missed** | [journal](the-code-on-one-machine.md), raw (`benchmarks/results/one-machine/grid-code.csv` at 9484253) |
| 4. At most 1.35x the baseline's CPU | 1.11x with 6 workers and 1.12x with 16 (3 runs each). No other settings were tried for the baseline. | met | raw (`benchmarks/results/one-machine/grid-code.csv` at 9484253) |
| 5. Wiped disks, and a power cut, at "done" | First series, once each, within three seconds of done: the last two tables of 30,000² read back exactly. `test_every_workers_disk_is_wiped_and_the_cohorts_are_deleted`, `test_the_power_of_all_machines_is_cut` | met | [race][race], [tests](../tests/archive/test_surviving.py) |
| Coordinators under 2% of the CPU of 256 of 300 | 0.86% (1 run; a second was cut off by a time limit). The head, which runs Ray's driver, used another 1.35%. | met; over 2% with the head | raw (`benchmarks/results/one-machine/frozen-nodes.txt` at 9484253) |
| A few Ray calls for each worker | In simulated time, 16.1 for 15,000² and 20.5 for 60,000². `test_a_job_costs_each_worker_few_assignments` allows 8 to 25. | not recorded on a real pool | [journal](a-test-for-each-policy.md#calls), [test](../tests/scheduling/test_last_wave.py) |
| The simulator runs real plans on up to 600 workers | `test_every_promise_holds_for_the_planners_plans_on_large_pools` | met | [test](../tests/scheduling/test_simulated.py) |
| Every loss pattern is tried; the 2 x 2 example runs | `test_every_set_of_pq_replies_gives_the_exact_product`, `test_the_worked_example_prints_what_the_page_says` | met | [test](../tests/coding/test_grid.py), [test](../tests/coding/test_algorithm_page.py) |

[race]: the-code-against-not-coding.md
[new]: ../benchmarks/results/reference-pool/sizes-final.jsonl
[old]: ../benchmarks/results/reference-pool/sizes-final-3f03ce4.jsonl
[struck]: ../benchmarks/results/reference-pool/stragglers-final.jsonl

## Issue 14

| asked | measured | outcome | source |
| --- | --- | --- | --- |
| 1. Within 10⁻⁶ of plink2, with identical counts and the same sparse entries | `test_real_people_with_calls_blanked_have_plink2s_matrix` and `test_rare_and_monomorphic_markers_give_plink2s_matrix` assert all three. At 10,000 x 60,000, entries were within 1.2·10⁻⁷ and the counts the same in all 14 rounds. | met | [tests](../tests/cli/test_grm.py), raw (`benchmarks/results/one-machine/grm-against-plink2.txt` at 9484253) |
| 1. An unrelated set at least as large as plink2's | `test_the_set_is_at_least_as_large_as_plink2s_because_one_of_its_rules_is_plink2s` has three kinds of cohort, large families among them, at three cut-offs. | met | [test](../tests/reducers/test_unrelated.py), [journal](an-unrelated-set.md) |
| 2. Kinship from vcf.gz no slower than plink2 | At `00e7ee4`, on 32 cores of a busy host, 8.54 s (9.35; 3) against 17.5 (best 16.0). On 8 cores, 10.3 s against 28.7 (2). | met | raw (`benchmarks/results/one-machine/vcf-against-plink2.txt` at 9484253) |
| 2. The standardised matrix twice as fast as plink2 | At `40b8f00`, on 32 cores, 12.4 s (13.7; 3) against 30.2 with 32 threads: 2.4x, and 2.3x in the worst round. With 1% missing, 2.55x. With 8 threads plink2 took 19.2 s against 11.9 (16.3; 4): 1.6x, and 1.5x in the worst round. | met at 32 threads; **missed** at 8 | raw (`benchmarks/results/one-machine/grm-against-plink2.txt` at 9484253), [journal](the-matrix-in-one-pass.md#against-plink2) |
| 3. A sparse matrix of 100,000 samples stores and downloads under twice its answer | At 4,000 markers, a relationship matrix stored 0.40x and downloaded 0.51x. The worst case, kinship in 34,191 tiles, gave 1.13x and 1.62x. There is no raw file and no count of runs. | met | [journal](reducing-on-the-workers.md#what-a-sparse-answer-downloads) |
| A proven rounding error under 10⁻⁷ | The declared error is 6.1·10⁻⁸. `test_every_entry_is_within_the_error_that_the_provenance_declares` | met | [journal](the-matrix-in-one-pass.md#one-pass), [test](../tests/cli/test_grm.py) |

## Issue 19

It set no figure for speed. [Its entry](ceph-as-the-replicated-store.md) has the times of upload, done and archived beside the former store's, the faults on 21 machines where 20 were asked for, and the count of runs where 25 were.

## What the issues required and is absent or incomplete

This comes from reading the source, the tests' names and the guides. Nothing was found absent for issue 14, but its client has been [tested only on Linux](../README.md#only-the-client).

- **AMX is absent** (issue 12). No machine at hand offered it, which the issue allows for. See [the journal](real-genotypes-and-spares.md#amx-is-not-shipped).
- **The grid was not raced fairly against the former default on the new kernels** (issue 12). It was raced against 3f03ce4 as a whole; [the one direct trial][race] had too wide a group.
- **A last wave with a single spare still needs a timeout** (issue 12). See [the journal](a-test-for-each-policy.md#left-as-it-is).
- **The KubeRay manifest was never run** (issue 11), as [the guide](../docs/ray.md#slurm-and-kubernetes) says. The Slurm script was run on one machine.
- **Without `--head`, coordinators run on the operator's Ray nodes**, where Ray's token reaches their secrets (issue 11). [The guide](../docs/ray.md#your-own-ray) warns of it.
- **Some old words remain** (issue 11): `grain`, `teams` and `chunks` in stored plans and the HTTP API. See [the journal](names-and-types.md#the-words).
