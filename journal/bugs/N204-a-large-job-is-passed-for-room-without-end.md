# N204: Where tables last over an hour, later jobs can keep a large one from its room without end

Status: fixed. Found by a testing model.

**How it showed.** On a real ledger whose dates were moved, tables lasted three days, and one researcher's kept the store over half full. Another's job, which needed seven tenths of it, was still queued after nine days (P36).

**Cause.** Since [N95](N95-a-waiting-job-holds-back-the-others.md), room is held back for a waiting job only if the tables that expire within an hour make enough (`KEPT` in `ledger/room.py`).

**Fix.** A job that has waited for a day gets the turn however far off the expiries are, and starts within one lifetime of a table from then. The others share what it will leave, which is at least a twentieth of the store, and the smallest jobs are the last to stop ([room as budgets](../room-as-budgets.md)).

**Cost.** For that lifetime the others can store less. No rule avoids that, since the large job fits only if they do.

**Test.** `test_a_large_job_gets_its_turn_where_tables_last_for_days_and_others_go_on_meanwhile` in `tests/ledger/test_room.py`, and `tests/budgets/test_simulated.py`.
