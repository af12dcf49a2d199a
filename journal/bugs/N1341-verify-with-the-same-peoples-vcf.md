# N1341: `verify` rejects a sound `.kin0` that has FIDs if it is given the same people's VCF

Status: fixed. Found by a testing model. It was listed as R35.

**How it showed.** The list had been computed from PLINK files, and was called corrupt. So was an unrelated set, both then and if it came from the VCF and `verify` got the `.bed`.

**Cause.** An input without FIDs was taken to have the FID 0.

**Fix.** FIDs are compared if the list and the input both have them, as for tables and matrices. `verify` says so if it could not compare the list's.

**Test.** `test_verify_takes_the_same_peoples_vcf_for_their_bed_and_the_reverse` in `tests/pc_relate/test_job.py`.
