# N385: The check of a relationship matrix can take more memory than was planned

Status: fixed, with the cause inferred. Found by `test_terms_take_no_more_memory_than_the_planner_allows`, once, in a full run of the suite.

**How it showed.** A check took 78.6 MB where the planner allows 72.8. On a quiet machine it took 72.2 each time, and the test passed with the failed run's seed too.

**Cause.** A sketch under three codings was summed in three arrays, and then copied into one. That left a margin of 0.7%. What used it up is not known.
By reading, a pool's thread can keep its last piece of work after it has answered, and with it the sketches of the product before. Their sizes would fit the figure.

**Fix.** The codings are summed in place, and the peak is 63.2 MB. A thread lets go of its work before it answers. The planner's allowance and the test are unchanged.

**Test.** The one that found it, which meets the race only by chance.
