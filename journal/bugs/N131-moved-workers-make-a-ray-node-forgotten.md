# N131: On loopback, a Ray node is forgotten when its workers move to another

Status: fixed. Found by a testing model.

**How it showed.** Under `up --ray` on one host, two Ray nodes stood for two machines, and one ran the drill `misread`. The sound one was killed. The next job was done with 2,775 wrong entries, in one run, without any restart of `up`.

**Cause.** This is from reading the code. Those nodes share one host's folders, so the lost node's workers start again on the other under the same names. The ledger keeps one machine for each name, and so then knows only one, which may check its own work. Beyond loopback a name belongs to its machine, and does not move.

**Fix.** Two Ray nodes that have workers running at the same moment cannot be one node that has restarted. The ledger then records each under its own ID, in a row that no worker takes along. A single node that restarts is never seen beside itself, and goes on as before. The testing model's script now ends with a job that waits for a second machine, with and without a restart of `up`.

**Cost.** On such a Ray, jobs wait once only one node is left, until `kinmul workers forget` has been given the ID of every former one. `kinmul doctor` names them. A testing model showed two such waits on what is really one machine: after a restart in which the new node joined while the old one lingered, as it does for 30 s after SIGTERM, and at the next restart of a node that had outlived another. Neither can be told from the loss of a second machine, so both stay. A backup does not hold these rows, so a cluster that is restored onto one Ray node takes that for its whole pool.

**Test.** `test_workers_that_ray_has_dropped_are_waited_for_and_keep_their_names_and_caches` in `tests/engine/test_own_ray.py`. It replaced two nodes by one and expected the job to run, which was the bug. It now does that with one node as well, and with two it demands the wait first. That case fails without the fix. A testing model checked that the change lost no strictness.
