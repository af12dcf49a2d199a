# H8: Counting a very wide cohort cuts the coordinator off

Status: open. Found by the review.

**How it showed.** Counting a cohort of over 4,194,304 markers cuts the coordinator off from all workers, again and again.

**Cause.** `worker/deriving.py`, `engine/messages.py`.

**Fix.** None has been tried yet. The review suggests this: Count in ranges.

**Test.** `tests/cases/wide_cohort_count_drops_the_pool.py`, which is expected to fail.

**For users.** With over 4,194,304 markers, `grm`, `--maf` or `--geno` on a stored cohort stalls everybody. Thin the markers before the upload.
