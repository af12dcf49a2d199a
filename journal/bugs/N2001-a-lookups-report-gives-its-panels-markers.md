# N2001: A lookup's report gives its panel's number of markers

Status: fixed. Found by a testing model.

**How it showed.** A lookup compared 9,000 of its panel's 33,001 markers. Its JSON had `"markers": 33001`, and until it was done `kinmul status` and the web page said so too. The result and its provenance were right.

**Cause.** The report took the number from the plan, which has all of the panel's markers. The command and the page each corrected it from the provenance, which only a finished job has.

**Fix.** The coordinator takes the number from the steps that are recorded with the few samples, and both corrections are gone. See [One summary of a result](../one-summary-of-a-result.md#the-markers-of-a-lookup).

**Test.** `test_a_lookup_counts_the_markers_that_were_compared_and_not_its_panels` in `tests/api/test_summaries.py`.
