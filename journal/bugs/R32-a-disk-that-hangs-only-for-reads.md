# R32: A store node does not notice a disk that hangs only for reads

Status: open. Found by a reviewing model.

**How it showed.** Not shown. The node's probe only writes.

**What is left to try.** Ceph may cover it: an OSD reads in its worker threads, and stops answering heartbeats once one has been stuck for 15 s.
Showing that takes a disk whose reads can be held, such as device-mapper's `delay`, which the test machine lacks.

**Test.** None yet.
