# H13: A job is half-run with one of two machines lost

Status: fixed. Found by a reviewing model.

**How it showed.** Three workers ran on two machines, and the machine with one worker was killed. A job of the code 1 x 2 of 3 started, multiplied, and stayed `running`, while its plan said that it tolerates one lost worker.

**Cause.** A claim counted live workers, and not their machines. `tolerates` was N − pq, whatever the pool. But no tile can be accepted on one machine's word once the pool has had two ([W6](W6-the-last-machine-checks-itself.md)).

**Fix.** A job stays queued while all live workers share one of the machines in `Pool.machines`, and says so. `tolerates` is at most the number of workers that the pool could lose, when the job was accepted, and still have two that may check each other. A job that is running when it loses its second machine still waits for one, and says so.

**Cost.** The ledger's jobs have one more column (migration 110). On a pool of few machines, `tolerates` can be lower than it was.

**Test.** The last test in `coordinator/test_last_machine.py`.
