# N1667: A restored quarantine still keeps the jobs of a pool of one machine waiting

Status: fixed. Found by a testing model.

**How it showed.** A backup with a quarantined worker was restored into `kinmul up --worker-nodes 1`. Every job waited for a worker on another machine, also after `workers release` (P32).

**Cause.** R1172 left that worker's machine out of the pool's machines. But each job counted the machines of all listed workers again, and a released worker counted anyway.

**Fix.** A job counts the pool's machines, and those of live workers. Releasing a worker that this cluster has never had takes it off the list.

**Test.** The last in `tests/coordinator/test_owned.py` and in `tests/ledger/test_known_machines.py`.
