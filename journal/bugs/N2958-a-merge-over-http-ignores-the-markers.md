# N2958: A merge over plain HTTP does not compare the markers

Status: fixed. Found by a testing model.

**How it showed.** Two stored cohorts counted different alleles at 15% of their markers. A job on the two was refused, but their merge by `/derive` was not. One person who was in both then got a kinship of 0.268 with herself.

**Cause.** The route compared only the numbers of markers. kinmul's own client compares the labels first, so nobody noticed.

**Fix.** The call that makes a merge's first chunk runs the two tests that a job does: of the labels, and of a frame's counted allele.

**Test.** `test_a_merge_over_http_is_refused_where_a_job_on_the_two_would_be`.
