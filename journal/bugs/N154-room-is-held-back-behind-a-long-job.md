# N154: Room is held back for as long as an earlier job runs

Status: fixed. Found by a testing model.

**How it showed.** By reading the fix of [N95](N95-a-waiting-job-holds-back-the-others.md), and then on a real ledger. Tables were kept for under an hour. A large job needed the room of one that was still running, and everybody's later jobs stayed queued however long that ran.

**Cause.** A running job's table counted as one that expires soon, whenever the job might end (`ledger/room.py`).

**Fix.** It counts only in the job's first ten minutes, and only if the job was forecast to end in that time.

**Cost.** Behind a job that is stuck, others still wait for those ten minutes.

**Test.** `test_no_room_is_held_back_until_a_long_job_has_ended` in `tests/ledger/test_room.py`, which failed without the fix. It passed 10 runs of 10 on a busy machine, none of them on two pinned cores.
