# R31: A worker's node that is stopped after `git pull` may not archive its last tiles

Status: fixed. Found by a testing model.

**How it showed.** In an upgrade in place, three of four nodes ended with an `ImportError`. The tiles stayed on their disks, and nothing was lost.

**Cause.** A supervisor imports the code that archives only as it stops, and so mixed the new version's modules with its own.

**Fix.** That step runs in a process of its own. At first that got its settings in a file, which a full disk would have prevented, as a reviewing model saw. It now gets them through a pipe. The other supervisors import all that they need at their start. Nodes of 45c0c932 cannot be changed, so the changelog says to stop them before the pull.

**Test.** `test_workers_that_are_stopped_archive_their_tiles_first` in `tests/archive/test_surviving.py`.
