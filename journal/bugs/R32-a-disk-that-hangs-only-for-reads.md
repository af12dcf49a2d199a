# R32: A store node does not notice a disk that hangs only for reads

Status: disproved. Found by a reviewing model.

**The worry.** The node's probe only writes (K35), so reads might wait for ever.

**What was tried.** Three Ceph nodes ran on loop devices, with 30 objects. One OSD's cache was dropped, and its node was put in a control group with
`blkio.throttle.read_bps_device` at 2 bytes a second. All objects were read within 19.3 s, and later reads and writes of 30 objects took under a second.
`doctor` named the node. That was one run.

**Why.** An OSD reads in its worker threads, and stops answering heartbeats once one has been stuck for 15 s. One hung block does that too.

**Test.** None in the suite, since it takes a writable `blkio` controller.
