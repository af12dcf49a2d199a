# H16: A disk filled at one stroke never opens again

Status: open. Found by the review.

**How it showed.** When another program fills the only store's disk at one stroke, no deletion ever opens the store again.

**Cause.** The ballast is made only in a narrow band: `ops/store_disk.py`.

**Fix.** None has been tried yet. The review suggests this: Keep it from the start.

**Test.** `tests/cases/disk_filled_at_one_stroke.py`, which is expected to fail.

**For users.** The only store stays full whatever is deleted. Free some room on its disk by hand, and keep other programs off it.
