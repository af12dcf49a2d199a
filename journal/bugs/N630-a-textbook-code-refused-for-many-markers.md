# N630: A named textbook code was refused at four million markers

Status: fixed. Found by the independent check, as a breach of P68.

**How it showed.** Kinship of 19 samples at 4,200,000 markers under a Lagrange code was refused with `no-room` on workers with the default memory. The default code took it. No entry was wrong.

**Cause.** Workers take the markers [in spans](../markers-in-spans.md) under any code, but the planner offered spans only to the grid. A textbook code's check had to hold whole rows and their sketches.

**Fix.** The planner splits the markers of any cut that does not fit. No worker changed.

**Test.** `tests/worker/test_marker_spans.py`: five textbook codes make the same tiles in spans as whole and pass their check and audit, and both bases are planned at five million markers.
