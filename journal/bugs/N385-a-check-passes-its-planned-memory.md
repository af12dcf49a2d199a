# N385: The check of a relationship matrix can take more memory than was planned

Status: fixed, with the cause inferred. Found by `test_terms_take_no_more_memory_than_the_planner_allows`, once, in a full run of the suite.

**How it showed.** A check took 78.6 MB where the planner allows 72.8. On a quiet machine it took 72.2 each time, and the test passed with the failed run's seed too.

**Cause.** A sketch under three codings was summed in three arrays, and then copied into one. That left a margin of 0.7%. What used it up is not known.
By reading, a pool's thread can keep its last piece of work after it has answered, and with it the sketches of the product before. Their sizes would fit the figure.

**Fix.** The codings are summed in place, and the peak is 63.2 MB. A thread lets go of its work before it answers. The planner's allowance and the test are unchanged.

**Forcing the race** on today's code, by keeping each pool's last pieces of work, leaves the peak at 63.2 MB. Without the thread's letting go it was up to 64.3. So the race is real, but it did not give the 6 MB of that run.

**Test.** The one that found it, and `test_a_thread_that_is_held_up_after_its_answer_keeps_none_of_its_inputs` beside it, which forces the race and fails without the fix.
