# N841: Reuse keeps a waiting job's room for ever

Status: fixed. Found by a testing model.

**How it showed.** Tables expired after 60 s, and a job waited for the room of one. Its owner asked for it again every 20 s, so it never went (P36, P110).

**Cause.** A reuse gave the table a new period without asking the allocator. A table that only a reuser kept did not count as expiring, so the turn was lost too.

**Fix.** A table expires with its last reader, and a reuse counts against the share of those that pass the turn. If it is too large for that, the job is queued as a new one.

**Test.** `test_reuse_does_not_renew_a_table_whose_room_a_job_waits_for` in `tests/ledger/test_room.py`.

**Cost.** Such a table is computed again. The earlier job can still be read until it expires.

**A timeout** in that test file was seen once, and has no known cause. It did not recur in 22 runs. In one on a busy machine, the slowest call to the ledger took 0.13 s of its 5.
