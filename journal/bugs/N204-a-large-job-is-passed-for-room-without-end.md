# N204: Where tables last over an hour, later jobs can keep a large one from its room without end

Status: open. Found by a tester.

**How it showed.** On a real ledger whose dates were moved, tables lasted three days, and one researcher's kept the store over half full. Another's job, which needed seven tenths of it, was still queued after nine days (P36).

**Cause.** Since [N95](N95-a-waiting-job-holds-back-the-others.md), room is held back for a waiting job only if the tables that expire within an hour make enough (`KEPT` in `ledger/room.py`).

**Fix.** None is made. The large job fits only if the others store less until enough old tables have expired. Holding room back for as long as that takes was the first fix of [H17](H17-a-large-job-waits-for-room-for-ever.md), and let one queued job stop everybody's for weeks, which is worse. Holding it back only after a long wait would merely put that off. Letting small tables pass would not end the wait, since a busy store consists of those.

**Test.** `tests/cases/large_job_is_passed_for_room.py`, which is expected to fail.

**For users.** In a store that others keep nearly full, a job with a very large table may stay queued. Its report says how many bytes must be freed. Ask for the values above a minimum, or ask the operator to make room.
