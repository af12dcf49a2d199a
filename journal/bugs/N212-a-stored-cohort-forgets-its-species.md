# N212: A stored cohort forgets its species

Status: fixed. Found by a testing model.

**How it showed.** `kinmul kinship sheep.pgen` was refused for its `##chrSet` line. After `kinmul upload`, kinship and grm of the stored cohort ran over 460 of its 520 autosomal markers, without the chromosomes 23, 24 and 26.

**Cause.** The line was read only while autosomes were chosen from files, and only in a file's first MiB.

**Fix.** It is always read, from up to 64 MiB of header, and is recorded among the cohort's steps as `chr-set`. Autosomes are not chosen from a cohort with that step. The service counts a chromosome beyond the declared number as it counts X.

**Cost.** One more step in the provenance of such cohorts. A cohort that an earlier client stored has no record of its species, and must be uploaded again or be given `--all-chromosomes`.

**Test.** `test_a_stored_cohort_remembers_the_declaration` in `tests/genotypes/test_unread_labels.py`.
