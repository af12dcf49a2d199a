# N1169: An append calls a cohort damaged after one miss

Status: fixed. Found by a reviewing model.

**How it showed.** By reading. One 404 from an old disk, or an object that was only out of reach, refused an append with "was deleted meanwhile or is damaged".

**Cause.** It had a verdict of its own.

**Fix.** It reads through `bucket.read_chunk`, as the scrub does, and an object out of reach gives a 503.

**Test.** `test_an_append_calls_no_cohort_damaged_after_one_miss_or_while_it_is_out_of_reach` in `tests/backup/test_verdicts.py`.
