# N1171: Until a coordinator runs, a clean stop of the ledger counts as a crash

Status: open. Found by a testing model.

**How it showed.** After a clean restart without a coordinator, `backup` failed, and `accept-loss` ended every token.

**Cause.** Since N1160 only a coordinator looked whether the stop was clean.

**Test.** `tests/open_bugs/test_awaited_workers.py` is expected to fail.
