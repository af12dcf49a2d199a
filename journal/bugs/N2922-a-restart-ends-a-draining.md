# N2922: A drained worker gets work again as soon as its node restarts

Status: open. Found by a testing model.

**How it showed.** An operator drained a machine to service it. It rebooted, and ran tasks of the next job, although nobody had released it. No answer was wrong.

**Cause.** `members._REGISTER` ends a draining at a new start of the node, on purpose. But `Client.drain_worker` promises no new work until the worker is released, and the manual does not mention a restart.

**Test.** The expected failure in `tests/ledger/test_known_machines.py`.
