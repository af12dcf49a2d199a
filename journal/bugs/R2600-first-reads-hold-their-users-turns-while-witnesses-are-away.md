# R2600: First reads hold their user's turns while the witnesses are away

Status: fixed. Found by the suite.

**How it showed.** `test_readers_that_wait_for_the_workers_hold_up_none_of_their_users_other_requests` failed once in CI: "this request waited 10 s behind your earlier ones".
The test kills the store, freezes all workers, and sends nine first reads of one table.

**A wrong guess.** We suspected readers that wait for frozen holders. But those wait at a gateway, and take none of the coordinator's turns.

**Cause.** A table's first read adds an entry to the audit log, and is answered only once that entry is witnessed. With no witness in reach, it waits 6 s for the store and 2 s for the workers, and is then answered anyway.
It kept one of its user's two turns meanwhile, and any other request is refused after 10 s without a turn. In a passing run the first manifest took 7.7 s, and the other 49 at most 0.04 s.
So the test always came within about 2 s of failing. What added those in CI was not recorded: a second note costs just that, and so may a busy machine.

**Fix.** An answer that is complete and no longer than 64 KiB gives its turn back before it waits. A list of jobs, asked for during that wait, now takes 0.05 s.
A longer answer keeps its turn, since the turns are what limits the memory of long answers. Short ones take at most 128 MiB for one user, as the bodies of requests may.

**Test.** `test_short_answers_wait_for_their_witnesses_without_their_users_turns` needs no clock, and fails without the fix. The first test now also thaws the workers if it fails.
