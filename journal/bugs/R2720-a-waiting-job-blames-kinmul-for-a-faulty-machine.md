# R2720: A waiting job's note blames kinmul for a faulty machine

Status: open. Found by a testing model.

**How it showed.** A pool had two machines, and one of them was made to misread its inputs. A sampled job then waited, as the manual says that it must. But its note said
"This points to a bug in kinmul", where it should have said that the two machines disagree. No answer was wrong. It was seen once, and has no test.

**Probable cause.** In `worker/tasks/auditing.py`, an auditor of a sampled tile first checks its own tile. If that fails, it reports a fault of the program. On a machine that misreads, it can fail for that reason too.

**What to do meanwhile.** Add a third machine, which settles who is wrong.
