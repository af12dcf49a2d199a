# N22: `verify` passes a cut list, and a matrix without its IDs

Status: fixed. Found by a testing model.

**How it showed.** An `--above` list without its `.json` was cut to 1 of its 196 entries, and `verify` said that none was left out. A matrix that had lost its `.grm.id` passed as matching its provenance.

**Cause.** The least listed entry was taken for the cutoff, which W7 had ended only for `.grm.sp`. IDs were compared only if their file was there.

**Fix.** Such a list needs `--min`. A matrix with a `.grm.json` needs its `.grm.id`, if the input has IDs. Another program's matrix, which has no provenance, still needs none.

**Cost.** A list without provenance is refused until its cutoff is given.

**Test.** `test_a_matrix_that_has_lost_a_part_does_not_pass` in `tests/client/test_verifying_labels.py`. The first test of `test_verifying_entries.py` demanded that a right
list pass without a minimum. It now demands that it pass with one, and that no list pass without.
