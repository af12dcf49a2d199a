# N51: An upgrade forgets a machine that joined, if other workers are listed

Status: fixed. Found by a testing model.

**How it showed.** A pool had one worker node in its configuration, and one that had joined with `kinmul node worker`. Both were stopped for an upgrade from fe26d86. The listed one came back first and misread its inputs, and its next table had 23,951 wrong entries.

**Cause.** The fix of [N45](N45-the-first-machine-after-an-upgrade-checks-itself.md) remembered either the listed workers or those of the last jobs, and never both (`known_machines` in `ledger/members.py`). It also looked only at jobs that were done, and so missed the workers of one that was running at the time.

**Fix.** An upgrade and a restore remember the listed workers, and beside them those of the last 20 jobs that were done and of the last 20 others ([N75](N75-running-jobs-push-out-the-known-machines.md)). An unlisted worker with a name such as `worker-003` is left out: `kinmul up` gave that name, so the pool was made smaller on purpose. The first case's job now waits for a second machine.

**Cost.** A backup of a pool of several machines that is restored into `kinmul up --worker-nodes 1` runs no job until `kinmul workers forget earlier-machines`, as `kinmul doctor` says. A machine that joined under a name of that form, or had no part in those jobs, counts only from its next start.

**Test.** Two tests in `ledger/test_known_machines.py`, each for an upgrade and for a restore.
