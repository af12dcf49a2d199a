# N2905: Clearing /tmp cuts off the ledger of `kinmul up`

Status: fixed. Found by a testing model.

**How it showed.** The folder with the ledger's socket was removed. Nothing could connect anew, so no backup could be made, and the node stayed ready.

**Cause.** The node watched only PostgreSQL's process.

**Fix.** It restarts PostgreSQL when the socket is gone.

**Test.** The end of `test_the_only_ledger_of_up_has_a_private_socket_and_no_port` in `tests/ops/test_ledger_access.py`.
