# N2953: A matrix's marker counts escape the quota

Status: fixed. Found by a testing model.

**How it showed.** Twelve matrices, each of a view without one sample, put 23 MB into the store under a quota of 8 MB. Deleting the jobs freed none of it.

**Cause.** A cohort's first matrix stores each marker's counts under that cohort's prefix, and no total had them.

**Fix.** They are added to the cohort's size before they are written, once, and go with the cohort. If its owner's quota or the store has no room, they are not stored, and the workers count again.

**Not chosen.** Under the job's prefix they would be the submitter's own, but each matrix would store them anew, and workers fetch inputs only by cohort.
Storing them only for the owner's jobs would make every worker read the whole of a colleague's panel.

**Test.** `test_a_matrixs_counts_are_charged_once_to_their_cohort_and_are_not_stored_beyond_the_quota`.
