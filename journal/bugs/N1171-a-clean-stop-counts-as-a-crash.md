# N1171: Until a coordinator runs, a clean stop of the ledger counts as a crash

Status: fixed. Found by a testing model.

**How it showed.** After a clean restart without a coordinator, `backup` failed, and `accept-loss` ended every token.

**Cause.** Since N1160 only a coordinator looked whether the stop was clean.

**Fix.** The comparison that every command uses looks too.

**Test.** `test_a_command_knows_a_clean_stop_from_a_crash_without_a_coordinator` in `tests/integrity/test_worker_witnesses.py`.
