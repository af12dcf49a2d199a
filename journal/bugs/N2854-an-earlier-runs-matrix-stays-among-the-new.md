# N2854: An earlier run's matrix stays among those of `--loco`

Status: fixed. Found by a testing model.

**How it showed.** A second run with an `--extract` that emptied chromosome 21 wrote no `not21`, and gave no warning. The first run's stayed under the prefix, where the manual's loop used it.

**Cause.** Only the new names were tested for another matrix, and only the groups of `--partition` were reported as empty.

**Fix.** The command, `fetch` and `save` refuse a prefix that has a matrix of the same kind of grouping under a name that this job lacks. The command does so before the job, and names the chromosomes that the filters have emptied. Deleting the old files was rejected, since they may be the only copy of a long job's result.

**Test.** `test_no_earlier_runs_matrix_stays_among_the_new_ones` and `test_a_chromosome_that_the_filters_empty_is_named` in `tests/cli/test_grm_options.py`.
