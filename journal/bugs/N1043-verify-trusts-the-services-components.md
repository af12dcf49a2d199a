# N1043: `verify` takes PC-Relate's components and training set from the service

Status: fixed. Found by a reviewing model.

**How it showed.** It passed pairs that were computed with the first and third components, under a provenance of the first two.

**Cause.** Only their number and their IDs were compared.

**Fix.** It rechecks whatever the service has chosen. See [What `verify` takes on trust](../what-verify-takes-on-trust.md).

**Cost.** About twenty more passes over the input, and KING's counts of all pairs.

**Test.** `test_verify_rechecks_the_components_and_the_training_set_that_the_service_chose` in `tests/pc_relate/test_job.py`.
