# H4: A sick ledger primary is never replaced

Status: open. Found by the review.

**How it showed.** A ledger primary with a full or hung disk, or cut off from its standbys, is never replaced. Seen once: also if cut off only from the coordinators.

**Cause.** The lease proves only that etcd is in reach: `postgres_ha/leases.py`.

**Fix.** None has been tried yet. The review suggests this: Step down when a probe (sync a new file, commit) keeps failing. Needs H5.

**Test.** `tests/cases/sick_primary_stays.py`, which is expected to fail.

**For users.** The service stops while the primary's disk is full or hangs, or it cannot reach its standbys. Stop that node, and a standby takes over.
