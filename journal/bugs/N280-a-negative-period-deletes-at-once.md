# N280: A negative period would delete tables at once

Status: fixed. Found by a testing model.

**How it showed.** `policy.keep_tables_s=-1`, which many programs take for "for ever", was accepted. By the code, each table would then expire as soon as it was done (P8).

**Cause.** Only the setting's type was checked.

**Fix.** A negative `keep_tables_s` or `abandon_uploads_s` is refused, by `--set` and in the file.

**Cost.** A node whose file has one does not start until it is mended.

**Test.** `test_a_negative_period_is_refused_since_it_would_delete_at_once` in `tests/ops/test_machines.py`, which fails without the fix.
