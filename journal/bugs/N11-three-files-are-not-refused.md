# N11: Three uncommon inputs are not refused

Status: fixed. Found by a testing model.

**How it showed.** A VCF without markers was passed over in a pattern, so a chromosome was absent. Fractional dosages in `HDS` were read as their rounded calls. With
`--allow-duplicate-ids`, `--unrelated` listed an ID that two identical samples had, so the list kept both.

**Cause.** Only the whole cohort had to have markers. Only `DS` was looked at. The set was chosen by row and written by ID.

**Fix.** Each file of a cohort must have a marker, before any filter. `HDS` is treated as `DS` is, also in VCF Zarr. The list is refused if a kept sample shares its ID with one that is left out.

**Cost.** Those inputs are refused, the last only once the job is done.

**Test.** `test_fractional_haploid_dosages_need_hard_calls` and the three tests after it, in `tests/genotypes/test_doubtful_inputs.py`.
