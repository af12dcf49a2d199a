# N149: A job with a minimum fails because another user's data fill the store

Status: fixed. Found by a testing model.

**How it showed.** One user had 25 MB of a store of 40. Another's kinship answer of 17 MB was guessed at 8, so its job started, and then failed. With the first user's data gone, the same job succeeded.

**Cause.** A sparse answer's reservation grows with it, and the job was failed as soon as more was reserved than the store has (`ledger/ownership.py`).

**Fix.** Tiles that would leave less free than a starting job must are not committed. The job keeps its earlier tiles, loses its owner, says how much room it waits for, and is claimed again when that is free. It still fails beyond its user's quota, or if it lacks room and, at its rate so far, would be larger than any table may be.

**Cost.** A migration, `141_answers_wait_for_room.sql`. The tiles that were under way are computed again, and lie on the workers until then. An answer that would just have fitted into the store's last tenth now waits. A waiting job keeps the room that it has, so two could wait for each other for ever. While one waited, a second that lacked room therefore still failed, until [N155](N155-a-second-sparse-job-fails-for-room.md).

**Test.** `test_a_sparse_answer_waits_for_the_room_that_others_have_taken` in `tests/ledger/test_admission.py`, which failed without the fix. It passed 10 runs of 10 on a busy machine, none of them on two pinned cores.
