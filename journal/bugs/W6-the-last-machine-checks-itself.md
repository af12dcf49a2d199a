# W6: After the other machine stops cleanly, a faulty machine checks itself

Status: fixed. Found by a reviewing model.

**How it showed.** A pool had two machines, of which one misread its inputs. The other was stopped with SIGTERM, as for a reboot. The next job was done, with 23,951 of 90,000 entries wrong.

**Cause.** A worker that stops cleanly is taken off the ledger's list, and the pool's machines were counted from that list. So the pool counted as one machine, whose processes may check each other. Counts, derived chunks and selections of large entries went by the same list. Workers of another protocol were not counted either, so the first machine to be upgraded was alone too.

**Fix.** The ledger has a table `machines`, which says where each worker last ran and outlasts its leaving. `Pool.machines` is the one set that the scheduler, the deriver and the selector go by. Only `kinmul workers forget` shrinks it, which now also takes a worker that has left or a machine's name; a running job then goes on, even if it had a slot there. `kinmul up` forgets the nodes that a smaller `--worker-nodes` takes away. `kinmul doctor` names the machines that have left when only one remains.

**Cost.** A pool that shrinks to one machine runs no job until a second is back or the others are forgotten. There is a migration, and each coordinator reads one more small table when it reads the workers. [N45](N45-the-first-machine-after-an-upgrade-checks-itself.md) says how the table begins after an upgrade or a restore.

**Test.** `coordinator/test_last_machine.py`, and one test each in `coordinator/test_agreeing.py` and `scheduling/test_checkers.py`. The stand-in for the pool in `test_agreeing.py` gained the attribute `machines`.
