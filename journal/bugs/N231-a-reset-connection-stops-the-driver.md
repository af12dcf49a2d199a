# N231: After a reset connection, the driver starts no worker for five minutes

Status: fixed. Found by a testing model.

**How it showed.** In the checker's run with seed 7501, all workers' nodes were restarted soon after a spell of reset connections. They joined Ray, but no worker was started for over three minutes, and all jobs stood still (P35). A script that resets only the head's answers to the driver showed the same.

**Cause.** The driver waited for Ray's list of nodes without a deadline, on a connection that only the head had lost. It sent nothing more until gRPC's keepalive, after 300 s. [N91](N91-a-reset-connection-keeps-a-worker-down.md) had mended only the call that asks a worker.

**Fix.** It asks again after 5 s, and then after twice as long each time. The script's job now ends after 12 s, and after 11 s without the resets (one run each). A shorter keepalive in Ray was tried first, and left a stall of 60 s. The calls that create and end an actor still have no deadline; no stall has been seen in them.

**Cost.** While the head is frozen, each repeated call keeps a thread, which makes ten in an hour.

**Test.** `test_the_head_is_asked_again_if_its_list_of_nodes_never_comes` in `tests/engine/test_driver.py`, which fails without the fix.
