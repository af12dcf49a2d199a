# N2951: A filtered frame escapes the test of its counted allele

Status: fixed. Found by a testing model.

**How it showed.** A stored DataFrame counted the other allele than a stored `.bed`, and their job was refused. After `cohorts filter`, or a merge with a file, the same job ran and found 0 of 2 relatives.

**Cause.** The coordinator took any cohort with a `source` for a file's, whose labels name the alleles. A filtered or merged frame has a `source` too.

**Fix.** `cohorts.names_alleles` records what the labels say, when the upload is completed. An earlier cohort's labels are read at its first job with another cohort, and the finding is recorded then.
Reading the labels at every job would have been simpler, but a lookup in a panel would then unpack megabytes each time. The test comes before the search for a stored result, so a wrong one is not reused.

**Tests.** `tests/api/test_counted_alleles.py`.
