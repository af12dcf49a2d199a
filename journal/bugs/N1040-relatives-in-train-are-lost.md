# N1040: PC-Relate loses the relatives that `--train` includes

Status: fixed. Found by a testing model.

**How it showed.** Of 100 people who all trained, a duplicate and a parent and child were not listed. A note blamed their ancestry.

**Cause.** A given training set was believed to be unrelated. Each close pair became a component, which explained its kinship away. It was no regression: in six seeded cohorts, the search from before N740 lost the same pairs.

**Fix.** If the components are to be computed, KING first takes relatives up to the second degree out of the given set, with inbred duplicates, and a note names them. The third degree stays, since users give a set because KING mistakes admixed strangers for that. A refusal would have stopped the ordinary case of a reference panel with a few trios. With `--pcs FILE` or `--pcs 0` the set is used as it is.

**Cost.** `--train` no longer spares the KING job, unless the components are given too.

**Test.** `test_relatives_in_a_given_training_set_do_not_become_components` in `tests/pc_relate/test_job.py`.
