# R4: Cohorts are never scrubbed, and erasure's periods can clash

Status: fixed. Found by a reviewing model.

**How it showed.** With `erase_within_s=1`, the only store confirmed a PUT of 16 MiB that took 85 s, and the object could then not be read. The other two parts were read in the code: nothing reread a cohort, and a tombstone's scans grow further apart than `erase_within_s`.

**Cause.** A large object reaches the volumes in pieces and gets its name with the last. The erasure spared nameless bytes for a minute at least, but a writer may take far longer over a large tile. The scrub knew only tiles.

**Fix.** Nameless bytes that were written since the node's start are spared for an hour at least, which is more than a writer is given for any tile. So the setting needs no minimum. SeaweedFS takes the cutoff only as an age, so that is now worked out just before the purge.
Coordinators reread every cohort once in `policy.scrub_every_s`, and `doctor` names a damaged one. The tombstones' scans were [settled earlier](../late-deletes.md#how-long-a-late-write-stays), by listing the bucket.

**Cost.** The migration `101_cohort_scrub.sql`, and up to 4 MiB a second of reading for each coordinator. With a period under two hours, the pieces of a write that broke off can stay for an hour, or until the node restarts.
One narrow case remains: a write from the node's first seconds that is still under way at a purge, if SeaweedFS's shell is then slower to start than the whole node was.

**Test.** `tests/store/test_slow_writes.py` holds the purge's cutoff against the writers' deadline; the slow PUT itself was tried outside the suite. `test_the_scrub_finds_a_damaged_cohort_and_the_doctor_names_it` is in `tests/api/test_upkeep.py`.
