# N311: With `host=a,b` and one port, a frozen first host hides the primary

Status: fixed. Found by a reviewing model.

**How it showed.** Every call ended with "the ledger did not answer within 5 s", while `port=P,P` worked.

**Cause.** Hosts were tried at once only if the string had a port for each and no `hostaddr`. Otherwise they were tried in turn, and the call's deadline ended the first try.
So it was too for a name with several addresses, for `PGHOST` and for a service file. Commands and store nodes also took a standby unless the string forbade it.

**Fix.** libpq itself reads the string, the service file and the environment (`connect.addresses`). A coordinator resolves and tries all servers at once. Commands give each 2 s. Both insist on a primary.

**Cost.** None that was noticed.

**Test.** `tests/ledger/test_connections.py`, with ten forms of address.
