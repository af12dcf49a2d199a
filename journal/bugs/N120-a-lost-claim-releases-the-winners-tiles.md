# N120: The owner of a lost claim can release the winner's tiles

Status: fixed. Found by a testing model.

**How it showed.** It was read in the code, and then shown with two owners of one epoch and a worker's real files, but not on a cluster. The first owner abandoned a task, and the worker removed the second owner's tile too. It takes an operator's asynchronous PostgreSQL that loses a confirmed claim ([R3](R3-a-claim-does-not-check-its-owner.md)). A committed tile could then lose its copies before it was archived, and would be computed again. No wrong tile could follow, since every tile is checked against the inputs and vouched for under its own claim's key.

**Cause.** A worker notes which epoch and task wrote each file, and every owner numbered its tasks from 0.

**Fix.** Each claim numbers its tasks from a random one of 2^30 starts. That also keeps two claims' replies and reports apart.

**Cost.** A task's number takes nine bytes in a message, and took one to three.

**Test.** `coordinator/test_two_claims.py`, which failed without the fix.
