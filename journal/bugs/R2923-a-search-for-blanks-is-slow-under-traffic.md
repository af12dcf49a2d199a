# R2923: Under very heavy traffic, a search for blank blocks takes minutes

Status: open. Found by the suite.

**How it showed.** `tests/ops/postgres_ha/test_busy.py` once ran out of its 600 s, on a busy machine. It had outlived all four faults without an alarm, and had then spent four minutes on searching the three disks.
In that run the ledger was whole 43 s after its power cut.

**Cause,** from the stack alone. `blanks.lost` reads the whole log since the disk's last restartpoint through `pg_waldump`, and begins again if a checkpoint ends meanwhile. The test makes thousands of transactions a second, and went on doing so
while it searched, so each search gave the next more to read. Each start and each failover waits for one search.

**What was changed.** The search now ends as soon as the log has explained every absent block, and then does not begin again. We first paused the test's traffic for its own searches instead. A second reader judged that less strict, so the test is as it was.

**On a busy machine,** at 9961a908, the test then repeated its faults for half an hour and passed, under `nice` with a load of 50 to 65 on 32 cores. It ended 77 s after its 1,800, set-up included, so the last searches were short. Single searches were not timed.

**Why it stays open.** A block that changed only lately still takes a reading of the whole log. There is no expected failure, since that would be a timed test.
