# A second reading of the changed tests, from 0.3.0 to 0.3.1

A reviewing model that wrote none of the changes read every removed or changed line of `git diff 359f8457 fe696e30 -- tests`, in 61 files, and the lines that were added inside existing tests.
No seed was changed, no test was newly skipped, and no passing test was newly marked as expected to fail. The verdicts are from reading: no mutants were run.

## Weaker

| file | what changed | what would be as strict |
| --- | --- | --- |
| `archive/test_late_holders.py` | With every link slow, a segment could be computed again once. Now it may be 1 + log₂(1 + *t* / 4 s) times, where *t* is the time that the read took. The rule changed on purpose, and the formula is exactly the new rule's. But the bound grows with the very delay that repairs would cause: it is 2 for the 6 s that the link needs, and 5 at the timeout of 100 s. | Compute the bound from the 6 s that the test sets, or also assert a limit on *t*. |
| `blackbox/load.py`, `history/load.py` | Two filtered arrays with equally many markers are no longer paired, since the service now refuses most such jobs (N2818). So the loads were narrowed. The black-box load also leaves out two arrays that kept the same markers, which is still a valid job. | Go on sending these jobs. Expect the refusal where the kept columns differ, and the right answer where they are the same. |
| `upgrade/test_from_5be2bace.py` | The saved file is compared with that of 0.2.0 while `kinship.doubted` is patched out, for all seven results. Only `adjusted.kin0` needs that. What today's client really writes for it is held only against `verify`, which shares that function. | Patch only for `adjusted.kin0`, and assert that the unpatched file differs from the patched one in nothing but degrees that have become `unknown`. |
| `upgrade/test_new_plans.py` | Three tests that named the protocol of each new kind of plan are gone with protocol 19, and the remaining test patches the protocol in. Of the three gates of protocol 21, those of the matrix and of PCA are tested elsewhere (`reducers/test_definite.py`, `steps/test_arrays.py`). That of PC-Relate's `lists_doubted` is asserted nowhere. | Assert that this reducer needs protocol 20 as stored, and 21 as planned. |
| `coordinator/test_marker_lists.py` | The old test kept an assignment under `calls.LARGEST_MESSAGE`. The new one is stricter about the traffic, but measures only against `MOST_BYTES` itself, which could be raised beyond a message's limit unnoticed. | Assert `MOST_BYTES <= LARGEST_MESSAGE // 2`. |

## What was done about the weaker ones

The model that made these changes was not the reader, and nobody has read them a second time.

| file | now |
| --- | --- |
| `archive/test_late_holders.py` | The bound is 2, which is what the test's 6 s allow, however long the read takes. |
| `blackbox/load.py`, `history/load.py` | Both pair any cohorts of equally many markers again. Their oracles work out the kept columns. A job on other columns must be refused, and one on the same columns must be right. |
| `upgrade/test_from_5be2bace.py` | Six results are compared unpatched. Today's `adjusted.kin0` may differ from the old one only in degrees that are now `unknown`. |
| `upgrade/test_new_plans.py` | It asserts protocol 20 for PC-Relate's matrix as stored, and 21 as planned. |
| `coordinator/test_marker_lists.py` | It asserts that `MOST_BYTES` is at most half of `LARGEST_MESSAGE`. |

## The mechanism is gone

| file | what was tested | what is tested in its place |
| --- | --- | --- |
| `client/test_readers.py` (deleted), `client/test_downloads.py`, `coordinator/test_leases.py` | A download's share of the store's streams, its renewal, and the client's queue for them | The gateway's count, in `gateway/test_store_turns.py`: the limit, fairness, and that ended reads keep nothing |
| `cli/test_undefined_entries.py`, `reducers/test_undefined.py` | The note that a smaller chip's entries are on another scale | That they are on one scale, within 0.03 |
| `planning/test_sampled_plans.py` | No sampled plan while a worker speaks protocol 19 | Nothing, since no such worker takes part |
| `steps/test_shared_markers.py` | One common marker is enough for a PCA | It is refused now. A stored plan is still held to the same 10⁻⁴. |
| `upgrade/test_without_downtime.py`, `worker/test_later_versions.py` | A worker ignores an unknown field of a plan | It refuses the plan (`upgrade/test_new_plans.py`). The rolling upgrade now adds a field that is never sent, so no test of real nodes has an old worker meet a new field of a plan. |

## As strict or stricter

| files | change |
| --- | --- |
| `matrices.py`, `blackbox/truth.py`, `roads/truth.py` | The three oracles follow VanRaden's new divisor, each written out by itself. No tolerance changed. |
| `open_bugs/test_matrices.py` (deleted), `ledger/test_usage.py` | Expected failures became passing tests with more cases. `reducers/test_definite.py` keeps the seed and the limit of −10⁻⁶. |
| `steps/test_thin.py` | Its test of shares on disk moved to `worker/test_paged.py`, with the same assertions. |
| `api/test_earlier_clients.py`, `client/test_earlier_service.py`, `blackbox/promises.md` | The oldest version is 0.3.1, with more cases. P110 gains the failure for lack of room, and promises no less. |
| `api/test_page.py`, `api/test_page_buttons.py`, `client/test_marker_files.py`, `reducers/test_review.py`, `pc_relate/test_job.py`, `planning/test_calibration.py`, `ops/test_erasing_the_ledger.py`, `ops/test_lost_blocks.py`, `ledger/test_late_reads.py`, `ledger/test_room_taken.py` | The same assertions, and more. |
| `client/test_drafts.py` | The earlier cases keep their limit of 2 fetches. The limit of 3 is only for a new case. |
| `genotypes/test_roads.py` | Two roads that had to refuse must now give the true answer. |
| `ledger/test_room.py` | The job now reserves the 400 bytes that it writes. Writing beyond a reservation is tested in `ledger/test_usage.py`. |
| `pc_relate/rates.py` | It calls the product's `doubted`, which names the same pairs and false duplicates too. The limits are unchanged. |
| `logs.py`, `store/test_catching_up.py`, `ops/postgres_ha/test_blank_blocks.py` | Every test now also fails if a node gives up a disk that the test did not spoil. |
| `archive/test_resting.py`, `client/test_stored_filters.py`, `coordinator/test_adding_counts.py`, `test_agreeing.py`, `test_large_pool.py`, `genotypes/test_alignment.py`, `test_doubtful_inputs.py`, `test_other_writers.py`, `ledger/desk.py`, `roads/reader.py`, `steps/test_leading.py`, `test_staffing.py`, `upgrade/make_prepared.py` | They follow a changed interface or wording. |
| `check/test_sampled_tiles.py`, `client/test_sending.py`, `engine/test_placement.py`, `integrity/test_witnesses.py`, `ledger/test_later_versions.py`, `ops/test_doctor.py`, `ops/postgres_ha/test_service.py`, `planning/test_fitting.py` | Only imports or docstrings were changed, beside new tests. |
