# N500: Pairs of an earlier version are adopted without their samples' calls

Status: fixed. Found by the independent check.

**How it showed.** It was found by reading, before any release.

**Cause.** Kinship results of 9484253 over missing calls lack the lists of calls. A job on a grown cohort adopted their tiles under a plan that promised those lists, so poorly called old samples would have entered an unrelated set.

**Fix.** Such a result is not adopted.

**Cost.** One full job.

**Test.** `test_pairs_over_missing_calls_are_not_adopted_without_the_samples_calls` in `tests/growing/test_parts.py`.
