# N232: The independent checker took some failures for "not tried"

Status: fixed. Found by a testing model.

**How it showed.** With stand-ins for the service, P36 held although a small job waited for 19 of 20 large ones. A small job that never ended, and a lost tile that was never computed again, counted as not tried. By the code, a run also passed if no backup succeeded or a thread of the load died, and one sick disk excused a node's next exit however much later. P34 was said to hold on the default layout.

**Cause.** Any exception in a trial was taken for a failure of its set-up, and the other rules were written too widely.

**Fix.** The testing model's patch makes each of these a broken promise or a failed run, and lets at most a quarter of the large jobs end before the small one. It was read by a model that did not write it.

**Cost.** None. Earlier verdicts on P30 and P36 are weaker than they read.

**Test.** The stand-ins, which were run outside the suite, are now all judged broken, and their control is not. The checker itself is not a part of CI.
