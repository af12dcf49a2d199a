# N215: A cohort that is deleted while it is shared can be passed on for ever

Status: fixed. Found by a testing model.

**How it showed.** Ann shared a cohort with everyone, Bob multiplied it by an identity matrix, and Ann deleted it. Bob could then share his result, which is her genotypes, with a user whose account was made later. She could no longer end the sharing.

**Cause.** The test of whether a result's inputs are shared with its recipient did not look at their state, and a deleted cohort's row keeps its sharing.

**Fix.** Only a cohort that is not deleted counts as shared.

**Cost.** Once a colleague's cohort is deleted, its results can be newly shared only with that colleague. Shares that were made before stay.

**Test.** `tests/ledger/test_passing_on.py`. Repeated later, these cases passed 7 runs of 7. They have not been repeated on two busy cores.
