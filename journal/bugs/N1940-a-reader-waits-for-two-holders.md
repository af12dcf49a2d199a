# N1940: A reader waits if both holders of a segment are frozen or slow

Status: fixed. Found by a testing model.

**How it showed.** A job was done, and two of six workers then stalled. If they held the same unarchived segment, the read stood still for 4 to 5 s. On links of
200 kB/s it took over a minute, and while the store was away it did not end. No entry was wrong.

**Cause.** A segment was computed again only after both holders had been silent for 3 s and the store had said that it lacked the segment.

**Fix.** A segment that is late at all of its holders is [computed again beside the request](../a-reader-does-not-wait-for-holders.md).

**Cost.** A false alarm computes some segments a second time, and raises the job's epoch.

**Test.** `tests/archive/test_late_holders.py`, and `test_late_reads.py` in `tests/gateway` and `tests/ledger`.
