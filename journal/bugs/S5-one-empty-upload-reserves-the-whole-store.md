# S5: One empty upload reserves the whole store

Status: fixed. Found by a reviewing model.

**How it showed.** One request, which sent no genotypes, reserved the store's last free byte. Others' uploads were refused and their jobs waited. The administrator could not see the upload, and revoking the token freed nothing.

**Cause.** An upload reserves the size that it declares. Only the quota bounded that, and there is none by default.

**Fix.** Beyond their first 64 MiB, one user's open uploads together must leave free a quarter as much as they hold. The refusal gives the numbers. The administrator's list of a user's data shows open uploads, and revoking the token drops them.

**Cost.** A cohort that would take over four fifths of the free room is refused. A user whose token was revoked begins unfinished uploads anew. The list has a new `kind`, `upload`, which the test of that list in `tests/api/test_privacy.py` now expects. Without a quota, a user can still fill the store with real genotypes.

**Test.** `test_one_users_open_uploads_leave_room_for_others_and_go_with_the_token` in `tests/ledger/test_room.py`.
