# N1344: Nearly empty samples in `--train` become PC-Relate's components

Status: fixed. Found by simulation.

**How it showed.** With `--pcs N`, a few training samples with 24 calls took the places of the ancestries. In 8 of 20 cohorts, strangers became relatives.

**Cause.** Poorly called samples were left out only of a training set that KING had chosen.

**Fix.** They are left out of a given one too, with a note, unless they are half of it or the components are given.

**Test.** `test_nearly_empty_samples_in_a_given_training_set_do_not_become_components` in `tests/pc_relate/test_job.py`.
