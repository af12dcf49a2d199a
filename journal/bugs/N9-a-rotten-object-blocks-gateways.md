# N9: Reads of an object whose three copies are rotten block a gateway

Status: fixed. Found by a reviewing model, on a prototype.

**How it showed.** Such a read ends for the client, as `Unavailable`, but waits in the gateway for ever. After 1,240 of them the gateway refused every other request.

**Cause.** Ceph calls the object unfound and holds its requests. A gateway takes 1,024 at once.

**Fix.** While objects are unfound, a node restarts its gateway when 32 requests have waited there for 10 s. The limit was 256 at first, until a testing model showed that 64 writes take all of a gateway's threads. We did not set `rados_osd_op_timeout`, because Ceph's tracker (58965) shows that a timeout can leave the bucket's index wrong. Nor do we give the object up, since Ceph says the same of an object whose disk may yet return. That stays with the operator, whom `doctor` tells.

**Cost.** The restart breaks off the gateway's other requests, which are retried. Until the operator acts, the store is not `ready`, and a job that needs the object fails ([H12](H12-an-object-that-can-never-be-read-is-never-given-up.md)).

**Test.** `test_an_object_whose_copies_are_all_rotten_gives_an_error_and_blocks_no_gateway` in `tests/store/test_operating.py`.
