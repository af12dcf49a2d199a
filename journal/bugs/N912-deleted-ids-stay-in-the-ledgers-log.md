# N912: A deleted cohort's sample IDs stay in the ledger's files beyond `policy.erase_within_s`

Status: fixed. Found by a testing model.

**How it showed.** 87 s after a deletion, with a period of 20 s, `pg_wal` still had the IDs.

**Cause.** Nothing in the ledger's node read that period.

**Fix.** Twice in a period, the primary rewrites the two tables that hold IDs, and then ends enough segments of the log for all older ones to be removed.
A testing model found IDs in the planner's statistics too, so those go as well. Segments are no longer recycled. A plain `VACUUM` takes no lock, but leaves a dead row's bytes in its page. A key for each cohort would leave
only a tiny table to rewrite, but changes the stored format.

**Cost.** Requests about cohorts waited while their table was copied, until [N3121](N3121-erasure-stops-all-calls.md). A replica that is away for over a quarter of the period
needs a whole copy. With a period under five minutes it keeps less of its log for such a replica: at first it kept 512 MB at any period, and so took two minutes to erase. An operator's own PostgreSQL is not touched.

**Test.** `tests/ops/test_erasing_the_ledger.py`. It once missed the kept rows on both standbys, probably since it had listed their files just before a rewrite. One pass must now find those rows and no others.
