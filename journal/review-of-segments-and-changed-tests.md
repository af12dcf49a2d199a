# A review of segments, and of the tests that changed

This is a model's review. The model wrote none of the code, and its verdicts are model-labelled. They describe 8d00ede, so some may have been mended since.

## Segments and gateways

It found no way for sound code to give a wrong entry, lose confirmed data or serve a stranger. It did not read the scheduler's policies.
Only the third finding was run; the others are from the code.

1. A manifest's `empty_chunks` was whatever the listed tiles left over. So a row that the ledger lacks read as "no pairs", where the client used to refuse.
   And a commit only added up its tiles, so two overlapping segments could hide a missing one.
2. A reader gave up on a repair after its timeout. It used to wait for as long as the repair ran.
3. A sparse segment had no limit in bytes: on 32-core workers it could have 184 tiles of 768², which is 2.9 GB of records if all pairs are kept.
4. The empty tiles of 9484253 share one file on a worker, which the first pack releases. Those of later packs are computed again.
5. The scrub read a pack once for each of its segments.
6. A reader that waits for silent holders kept one of its user's 32 turns at the gateway.

## The tests that changed since 9484253

| file | verdict |
| --- | --- |
| `client/test_tables.py`, `api/test_page.py`, `reducers/test_on_workers.py` | **Weaker.** The gateway catches the forged tile, so the readers' own hash checks go untested. |
| `client/test_readers.py` | **Weaker.** The test of waiting went with the waiting (finding 2). |
| `archive/test_waiting.py` | **Weaker.** Eight readers no longer use up a user's turns (finding 6). |
| `scheduling/timed.py`, `simulator.py` | **Weaker** in two bounds, which count tasks that have grown. Counted in stripes, that of `timed.py` still holds. Stricter in losing segments. |
| `genotypes/test_vcf_parts.py`, now `test_vcf_pieces.py` | **Weaker.** Damage is no longer judged by htslib. Of 600 damaged files, 63 that were refused now pass, 57 with the calls of the sound file. `/1` in VCF 4.2 was read as two copies, which plink2 refuses. |
| `archive/test_copying.py`, `api/test_costly_requests.py` | Two faults of SeaweedFS are now played by a mock, in `buckets/test_seaweedfs.py`. No real one is run. |
| `store/test_damage.py`, `test_orphans.py`, `test_slow_writes.py`, `test_survey.py`, `test_torn_indexes.py`, `test_vanished_names.py` | They went with SeaweedFS. By the tests' names, each fault that a folder or its conversion can have has a successor in `folder/`. |
| `store/test_access.py`, `test_power_cuts.py`, `test_room.py`, `test_single.py`, `folder/test_strangers.py` | As strict, for the folder. |
| `store/test_catching_up.py`, `test_rules.py`, `ops/test_impostors.py`, `api/test_privacy.py`, `check/`, `ledger/test_long_history.py`, `scheduling/test_policies.py` | Stricter. |
| `backup/`, and the restores of `blackbox/` and `history/` | As strict with `--keep-access`. The new default has tests of its own. |
| `cli/test_grm.py`, `matrices.py`, both `truth.py`; `genotypes/test_unread_labels.py`, `test_damaged_files.py`, `test_misread_inputs.py`, `test_as_plink_reads.py` | As strict, for behaviour that was changed on purpose. |
| `cases/` | The scripts of N160 and N162 went without a fix in the code: firewall rules and requirements took their place. |
| all others | Only names, paths and signatures changed. |

Commit 0bb6801 answers these findings; its code was not reviewed. A second pass over the tests, up to b553c8f, found no further one that was weaker.

## Upgrades

`tests/upgrade` starts on the folder, the bucket and the backup that 9484253 wrote. It has no half-committed relationship matrix: the first
two ways to make one failed, because that version accepted none while its store or its workers were away.

Outside the suite, a single and a replicated cluster were killed in mid-job, upgraded in place and read by the old client. All tables and pairs were exact.
But for a cohort with a monomorphic marker, the old client's `grm` wrote the new entries beside the old count of markers, and its `verify` refused the file.
