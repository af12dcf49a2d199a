# N580: A job can wait for ever for a batch that every member leaves to the others

Status: fixed. Found by a run on 600 workers, in one job of 560.

**How it showed.** A job stood at 514 of 516 stripes for two minutes, with no task under way and no reason in its report (P35). No entry was wrong.

**Cause,** from its timeline. A silent worker's batch of two stripes was taken back, and its point went to a worker with a low measured rate. Since 335709e such a worker gets one stripe at a time,
and a batch that was dealt before cannot be split. The spares thought the new owner quicker than themselves.

**Fix.** A group that has work and no task under way deals it as it would a lost product, whatever kept it from being dealt.

**Test.** `tests/scheduling/test_unequal.py`. Neither simulator had met it: the one with faults gives all workers one rate.
Since then `test_every_promise_holds_among_workers_of_different_rates` in `tests/scheduling/test_simulated.py` plays the faults on rates that differ a hundredfold.
