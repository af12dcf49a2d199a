# H15: `up --tls` on an existing folder breaks the folder

Status: open. Found by the review.

**How it showed.** `kinmul up --tls` on an existing folder breaks that folder for plain `up` too.

**Cause.** `ops/layout.py`, `up.py`.

**Fix.** None has been tried yet. The review suggests this: Refuse before saving.

**Test.** `tests/cases/up_with_tls_locks_folder.py`, which is expected to fail.

**For users.** Plain `kinmul up` then fails too. Choose `--tls` when the folder is new, or keep a copy of `cluster.toml`.
