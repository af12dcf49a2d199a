# N1053: `verify` refuses the PCA of a cohort that grew with `--align`

Status: fixed. Found by a testing model.

**How it showed.** Without `--align` it refused the batch. With it, the components were "not made from" those files. So was a table against a B that had needed no alignment.

**Cause.** The one option also aligned the whole cohort with its loadings or with B, which dropped its A/T and C/G markers.

**Fix.** As in N1042, the provenance says whether the whole was aligned.

**Test.** `test_verify_aligns_a_grown_cohort_as_a_whole_only_if_its_job_did` in `tests/pc_relate/test_job.py`.
