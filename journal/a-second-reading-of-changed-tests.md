# A second reading of the tests that changed

A model that had written none of these tests compared them at 0cced22f with 45c0c932 and e171ad9b. Paths are under `tests/`.

| file | verdict |
| --- | --- |
| `net/test_http.py` | It had lost its three plain cases, and the check that a listener does not hear the key, though a default cluster still sends pieces in the plain. This reader put them back, and another read that. |
| `store/test_two_of_three.py` | **Weaker in its timing.** The ledger now ends before the store nodes, which avoids the order that failed. That order is the open bug N1664, and only a model of the rules plays it. Limits and assertions are the same. |
| `folder/test_impostors.py`, now `net/test_stopped_nodes.py` | Stricter: a listener hears no request at all. It calls no running store, but `store/test_access.py` and `store/test_single.py` do, and the second has the URL that outlasts a restart. |
| `open_bugs/test_repeated_requests.py` | Its case passes in `net/test_stopped_nodes.py`. A request for a piece can still be repeated while its task runs, as N161 says. |
| `coordinator/test_second_opinions.py` | Stricter on wrong counts, and **weaker on availability, by design**: an upload now waits for a second machine. The test of the shortened wait went with that wait. |
| `coordinator/test_stragglers.py` | As strict in sum. Both bounds are as before. TLS hides what a new connection asks for, so a second test reads the routes. |
| `coordinator/test_vouchers.py` | Stricter: the job that had to wait must now end, under three codes and on four pools. The wait is tested with both checkers faulty, by the same bounds. |
| `backup/test_marks.py` | Stricter on old ledgers, and **weaker on availability, by design**: three ledgers now need the store once before they are used. **One test has a mock for its examiner**, which forces the path that it is about. |
| `steps/test_kept_matrix.py` | As strict. The case of 600 workers has three copies, as the plan now does, and all cases of two keepers stay. |
| `history/half_alive.py` | As strict: the seed, the episodes, the limit and the assertions are the same, and partly in `history/episodes.py`. |
| `deploy/firewalled.py`, `deploy/test_firewall.py` | Stricter: the store's port must be closed. The limit on connections to it went with that opening. |
| `ops/test_strangers.py` | As strict. The test of a listener's account went with its only caller, which now verifies a certificate and is tested for that. |
| `store/test_single.py`, `test_room.py`, `test_overload.py`, `late_proxy.py`; `folder/test_gateway.py`, `test_strangers.py`, `test_leftovers.py` | As strict, over TLS. The sizes and the bounds on time are the same. |
| `store/test_access.py` | Stricter: every URL and every link of Ceph's must be encrypted. |
| `planning/test_tiny_tiles.py`, `client/test_verifying_labels.py`, `reducers/test_few_calls.py`, `ops/test_machines.py`, `archive/test_surviving.py` | The same cases, and more. |
| `pc_relate/test_arithmetic.py` | As strict. The earlier plan's bits are still demanded, but only those hold it now: the comparisons with float64 follow the present plan. |
| `pc_relate/test_job.py`, `test_missing_calls.py` | As strict, for rules that were changed on purpose (N1343, N1345). The bound is the same, and the test itself names the markers that its reference leaves out. |
| `open_bugs/test_untyped_ancestry.py`, now `pc_relate/test_arrays.py` | Stricter: the same cohort, all pairs, and given components too. |
| `steps/test_job.py` | As strict: bit for bit, against the version that the service plans. |
| `open_bugs/test_lists.py` | Stricter for the README. A bug that was only read may now have an expected failure. |
| `open_bugs/test_long_waits.py` | N1133's case passes as it was. N1135's passes on 1,000 MiB, and **its former 800 bytes would still fail**, since small holdings are exempt. N1136's is played on real nodes, where every tile needs the copy. |
| `api/test_earlier_clients.py` | Stricter in what is refused. What an earlier client was served is refused on purpose (N1312), and plain products and other programs are still served. |
| `integrity/test_witnesses.py`, `test_bystanders.py` | Stricter: the very entry must be witnessed. |
| `ledger/test_own_postgresql.py` | As strict but for the revision, which a restore now changes on purpose. `backup/test_going_back.py` holds that. |
| `ledger/test_repair.py` | Stricter: the expected failure passes, with a reuse and a repair. |
| `archive/test_last_tiles.py` | Stricter: the same words, read from the log, and an exit code of 0. |
| `buckets/test_versions.py` | Stricter: a bucket that denies the question is now refused. |
| `growing/test_appending.py` | As strict: a repeat without a key now adds nothing, and has a test of its own. |
| `gateway/test_uploading.py` | **Slightly weaker:** the impostor may also hear a probe of health. It must still hear no body, and now no authorization either. |
| `scheduling/test_half_alive.py` | Stricter: one limit fell from 120 s to 15, and there are more cases. |
| `blackbox/trials.py` | As strict. It asks the store over TLS, without verifying it, and still demands the refusal. |

Later, up to fe0e9005: `net/test_http.py` has its plain cases again. In `pc_relate/test_arrays.py` the recorded bits now name the third search, whose bits they are, and the fourth has its own test: as strict. All else only adds tests.

The last change to `api/test_earlier_clients.py` had no second reader. It sends the earlier clients' headers exactly, keeps every refusal, and adds two requests that must be served.

## The draft

| test | verdict |
| --- | --- |
| `client/test_writing_npy.py`, now in `client/test_drafts.py` | As strict for the writer: still numpy's very bytes, in the same three ways and two more, also mirrored and transposed. Its largest shape fell from 1,777 columns to 777, and its entries from 31 bits to 20. |
| `blackbox/check.py`, promise 26 | Stricter: no job may be anything but done after it was read. The promise's wording was narrowed on purpose. |

For runs of chunks (341e6237), `buckets/test_refusals.py` and `gateway/test_intake.py` only pass a run of one chunk where they passed the chunk: as strict. The archive's rest (f62573ec) only adds tests.

`store/test_late_requests.py` demanded exactly two writes of a small upload, and failed once under load with three. A write that takes over 0.1 s is raced on purpose, and a proxy that delayed writes made it six.
The test now demands that only the chunk's and the index's digests are written, and that the late chunk adds no write. It passes with that delay too. A second reader found it as strict about the late chunk. It no longer bounds the writes of one chunk.

## Workers, transport and tiny jobs

A model that had written none of these changes compared every test that was changed or deleted between 8466f891 and 37d67449. Those that are not listed here or above only gained cases, or followed a signature.

| test | verdict |
| --- | --- |
| `blackbox/scenes/screening.py` | **It had become weaker:** half of the hard cohorts met only the sampled screen, and a new draw changed what each seed plays. This reader put the former draws and jobs back, and added a sampled job for each. That has had neither a run nor a further reader. |
| `blackbox/load.py` | Three in ten thresholded jobs now ask for the sampled screen, so a seed plays other calls than it did. Every answer is judged as before. |
| `blackbox/check.py`, promise 59; `scenes/pool.py` | As strict. The crowd and its drills are the same, and every read of the crowd is judged. |
| `client/test_tiny_jobs.py`, `scheduling/test_budgets.py` | The deleted cases went with the listing in a report and with the plan of one task. The crowd keeps its size, and its jobs are now coded. |
| `scheduling/test_simulated.py` | As strict: a stored plan of one task still meets the faults of the same 400 seeds. |
| `ledger/test_tiny_jobs.py` | As strict: the same budgets, for a coded job. |
| `scheduling/test_policies.py`, `test_safeguards.py` | No limit was changed for the slack of sampled tasks (418cd87a). For [its price](the-sampled-screen.md), it was then taken out with its test. |
| `store/test_late_requests.py` (dfea2417) | It failed once under load, because a slow write is raced on purpose. It now names the objects, and demands that the late chunk adds no write. That is as strict about late requests. It no longer bounds the writes before the completion. |
| `blackbox/scenes/screening.py` (b5f2746d) | Each hard cohort meets both screens, so the full one is held to as much as before. |
| `net/test_http.py` | Stricter: the same cases for both clients. A reader that has stopped was also tried with the real limit, and was cut off after 33 s. |
| `open_bugs/test_handshakes.py` | Deleted, though what it showed remains: a cancelled request costs its connection. R33's own symptom is now tested, by `test_three_hundred_workers.py` with `--tls`, under the same limits. |
| `open_bugs/test_summed_loadings.py`, now in `steps/` | Stricter: within 5%, where it was 10%, and in more cases. |
| `worker/test_chunk_memory.py` | The test of writing in a pause went with that writing. **Nothing then held the expiry of a chunk that is written late,** which was broken. It is mended and tested. |
| `check/test_independence.py` | As strict. The missing calls are counted before the recording begins, as they were when a chunk was counted on arrival. |
| `check/mutants.py` | As strict: the mutant of negative raw entries moved to C with its code. |
| `scheduling/test_outlook.py` | Stricter: each cause must be measured, and a brief wait may not be blamed. |

## All tests that lost an assertion since 5be2bace

A model that had written none of these changes read every removed assertion, limit and test between 5be2bace and e2ca087a, in 56 files. It only read them.
**Each belongs to a behaviour that was deleted on purpose, or has a replacement.** The files that are not listed here or above followed a name, a message or a signature.

| test | verdict |
| --- | --- |
| `genotypes/test_hidden_variant_sites.py`, `test_joint_files.py`, `test_absent_sites.py`, `test_roads.py` | The guessing of absent sites [was deleted](absent-sites-are-declared.md). `test_paired_kinds.py` is stricter, since it demands every marker and call of 435 pairs of files. Other spellings, PLINK 1's frames and merged families have moved. **Withdrawn:** a false `--absent ref` for a filtered file is no longer refused. |
| `archive/test_backlog.py`, `test_surviving.py` | The readers' own streams and timeouts [were deleted](a-reader-does-not-wait-for-holders.md). `test_late_holders.py` is stricter: a table is read while its holders are frozen and the store stays down. |
| `api/test_earlier_clients.py` | Serving earlier clients was deleted. Stricter: every kind of request is refused, for the headers of two versions. |
| `net/test_http.py` | Stricter. Only the tests' signatures changed, and each runs with both clients. |
| `integrity/test_quorums.py` | Stricter on old disks, and N1662's expected failure now passes. **Withdrawn:** with one of only two racks lost and the store away, a change is no longer confirmed. [The manual](../docs/old-disks.md) says so. |
| `integrity/test_bystanders.py`, now `test_worker_witnesses.py` | It has every test that it had, and two more. N1663's now shows a stated limit. |
| `open_bugs/`: N1132, N1201, N1202, N1621, N1625; also N1603, N1607 and R20 | Fixed. Each has a passing test, which its file in `bugs/` names. |
| N162, N1081, N1138, N1200, N1380, N1609, N1626 | **The former expected failure would still fail.** Each is now wholly or partly a stated limit, and a test shows the limit or its remedy. |
| `open_bugs/test_lists.py` | The README has one link in place of a line for each open bug, on purpose. Each still needs its expected failure. |
| `pc_relate/test_job.py` | **A changed case:** the warning of a rare ancestry takes three such samples, where it took two. Two now get no component, and the test demands that the review names them. |
| `engine/test_rosters.py` | The forgetting of lost workers moved to the ledger, and its test to `ledger/test_attendance.py`. |
| `worker/test_priority.py` | Giving way was replaced by [one queue](one-queue-for-a-link.md), which `worker/test_link.py` tests in more cases. |
| `worker/test_limits.py` | Its bound on each worker's cache had become one on their sum. It is on each worker again, but the test now waits for it, and counts a shared file by its share. |
| `ledger/test_precedents.py`, `store/test_seals.py` | Stricter: the served work is exact for any number of jobs, and the seals are tried on two sizes of store. |
| `upgrade/test_new_plans.py`, `planning/test_sampled_plans.py` | This reader changed them itself, from protocol 18 to 19, and added the matrices that need 20. They have had no second reader. |

## The last changes before 0.3.0

A model that had written none of these read their diffs up to 22dabd5c.

| test | verdict |
| --- | --- |
| `coordinator/test_blame.py` | As strict as before R2540: one job, and every assertion. The honest workers are held until the blame. |
| `ops/postgres_ha/test_old_disks.py`, `store/test_all_but_one.py` | As strict. Only the taking of the old copy changed, and the faults and assertions are the same. |
| `archive/test_waiting.py` | As strict. It now thaws the workers if it fails. |
| `worker/test_limits.py` | Stricter than the bound on the sum. **Weaker than at 5be2bace in one way:** a cache may exceed its bound until its next count. |
| `store/test_every_cut.py`, `ledger/test_precedents.py`, `upgrade/test_new_plans.py`, `planning/test_sampled_plans.py` | They add cases, or follow the oldest protocol from 18 to 19. |
