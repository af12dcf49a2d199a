# N1840: A listed standby makes an operator's ledger "a copy"

Status: fixed. Found by a testing model.

**How it showed.** An operator added a standby to her own PostgreSQL, restarted the primary while no coordinator ran, and listed both hosts, as the manual says.
The service said "the ledger is a copy" and answered nothing until `accept-loss`. Nothing was lost.

**Cause.** A clone of the ledger's disk differs only in its address, and the whole list of hosts was compared as one text.

**Fix.** The ledger is at a known place if the server that answers is in any recorded list, for the same database. What is recorded has not changed, so
ledgers of earlier versions are covered, and one that was already called a copy recovers when a coordinator next starts.

**What was weighed.** Accepting any list that shares a host with a recorded one is simpler. But a clone that is listed beside its unreachable original would pass.

**Test.** `test_hosts_may_be_listed_beside_the_ledger_but_a_clone_among_them_is_a_copy` in `tests/backup/test_accepting.py`.

**What remains.** A standby that is promoted before any coordinator has started with it in the list looks like a clone, and takes `accept-loss`. The manual says so.
