# N2922: A drained worker gets work again as soon as its node restarts

Status: fixed. Found by a testing model.

**How it showed.** An operator drained a machine to service it. It rebooted, and ran tasks of the next job, although nobody had released it. No answer was wrong.

**Cause.** `members._REGISTER` ended a draining at a new start of the node, on purpose. But `Client.drain_worker` promises no new work until the worker is released, and the manual does not mention a restart.

**Fix.** Only a release ends a draining. The same rule was in `Runner.with_running`, and a drained worker that stopped in order, as in a reboot, left the list and came back undrained. All three now treat it as they treat a quarantine.

**Cost.** A drained worker that is taken away for good stays on the list until it is released or forgotten. `doctor` does not mind that its port is closed. Under Slurm or an operator's Ray a new start has new names, so its workers are not drained. The manual says so.

**Test.** `test_a_drained_worker_stays_drained_when_its_node_restarts` in `tests/ledger/test_known_machines.py`.
