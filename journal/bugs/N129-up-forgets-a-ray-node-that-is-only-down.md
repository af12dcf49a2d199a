# N129: `kinmul up` forgets a Ray node that is only down

Status: fixed. Found by a testing model.

**How it showed.** It was read in the code. On an operator's Ray on loopback, two nodes stand for two machines. If one was down when `kinmul up` started, the other could check its own work. The testing model's script also gives a wrong table without that start, which is [N131](N131-moved-workers-make-a-ray-node-forgotten.md).

**Cause.** The first fix of [N126](N126-nodes-that-were-killed-and-removed-are-waited-for.md) had `up` forget every Ray node on which no worker ran. But Ray gives a node a new ID at each start, so one that has restarted cannot be told from a second one.

**Fix.** That part is undone. Only an administrator forgets such a node.

**Cost.** After the only Ray node has restarted, `up` with fewer workers runs no job until `kinmul workers forget` has been given the node's former ID. The job's report and `kinmul doctor` say so.

**Test.** `test_fewer_workers_on_a_new_node_wait_for_the_former_ones_and_erase_what_those_left` in `engine/test_own_ray.py`.
