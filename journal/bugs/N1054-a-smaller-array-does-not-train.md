# N1054: PC-Relate lists strangers if most samples are of a smaller array

Status: fixed. Found by simulation.

**How it showed.** N761's cohort was played on a cluster after that fix, without `--train`. It gave 1,362 pairs for one. The fix's own tests had all named the training set.

**Cause.** The 180 samples with 4,000 calls were too poorly called to show a cousin, so none of them trained. The other 20 gave such noisy frequencies that strangers' kinships rose by about 0.03.

**Fix.** A sample trains if it has enough calls to show a second degree. [N1343](N1343-an-ancestry-on-a-small-array.md) has lowered that. If fewer than two have, the refusal says so, where it had asked for more samples.

**Test.** `test_the_samples_of_a_smaller_array_train_too` and the next in `tests/pc_relate/test_job.py`.
