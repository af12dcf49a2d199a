# S5: One empty upload reserves the whole store

Status: open. Found by the review.

**How it showed.** One empty upload reserves the whole store, and no administrator can see or remove it.

**Cause.** `ledger/cohorts.py`, `erasure.py`.

**Fix.** None has been tried yet. The review suggests this: Cap open reservations; drop them on revocation.

**Test.** `tests/cases/empty_upload_stops_everyone.py`, which is expected to fail.

**For users.** Everybody is refused as `no-room` until the upload is abandoned, after a day. Set `policy.quota_bytes`.
