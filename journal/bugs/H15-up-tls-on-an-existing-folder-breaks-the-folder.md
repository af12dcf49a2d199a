# H15: `up --tls` on an existing folder breaks the folder

Status: fixed. Found by a reviewing model.

**How it showed.** `kinmul up --tls` on an existing folder breaks that folder for plain `up` too.

**Cause.** TLS takes the distribution's PostgreSQL, which cannot read the bundled one's data. `up` saved the new configuration before it started anything, and no
option takes TLS back. A mistyped `--ray` or `--set external.ledger_dsn` likewise dropped nodes from the configuration for good.

**Fix.** `up` refuses before it saves if the PostgreSQL that it would run is missing, or is not of the ledger's major version (`ops/layout.py`). For a folder that an earlier
kinmul broke, the refusal says what to delete. If a cluster that has run before fails to start or is interrupted first, `up` puts its former configuration back (`ops/up.py`).
A SIGKILL at that time leaves the new one.

**Cost.** Settings that were given to an interrupted start must be given again.

**Test.** In `tests/ops/test_up.py`: `test_tls_is_refused_for_a_ledger_that_its_postgresql_cannot_read` and
`test_options_with_which_it_cannot_start_are_not_remembered`. Both failed without the fix.
The first passed 10 runs of 10. The second passed 2 repeated runs of 2 on a busy machine, which is short of the ten that are due, and none was on two pinned cores.
