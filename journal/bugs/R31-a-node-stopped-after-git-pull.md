# R31: A worker's node that is stopped after `git pull` may not archive its last tiles

Status: open. Found by a testing model.

**How it showed.** In an upgrade in place, three of four nodes ended with an `ImportError`. The tiles stayed on their disks, and nothing was lost.

**Cause.** A supervisor imports the code that archives only as it stops, and so mixed the new version's modules with its own.

**What is left to try.** Run that step in a process of its own. Nodes of 45c0c932 cannot be changed, so the changelog says to stop them before the pull.

**Test.** None yet.
