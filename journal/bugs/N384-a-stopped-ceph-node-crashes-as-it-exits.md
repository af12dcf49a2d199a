# N384: A stopped Ceph node can crash as it exits

Status: fixed. Found by `tests/store/test_growing.py`, once.

**How it showed.** A node that was told to stop ended with a bad exit status. It had sealed its folder, so nothing was lost.

**Cause,** probably of that failure too. An ordinary exit frees OpenSSL's tables while the threads that pass reports on are in a handshake. A script that only starts and stops crashed in 1 of 150 exits.

**Fix.** The node ends without the C library's exit handlers. The script then crashed in none of 1,221 exits.

**Test.** `tests/store/test_stopping.py` gives the node an exit handler that always crashes.
