# N2033: A frame's lookup counts the whole panel, once or twice

Status: fixed. Found by a testing model.

**How it showed.** Four people in a DataFrame took 4 to 10 s against 100,000 stored samples, where they had taken 1.3 s. No release had this.

**Cause.** The fix of [N1801](N1801-a-panel-is-judged-by-its-first-samples.md) judged a frame's counted allele by all samples, in the client and again in the coordinator.

**Fix.** [A first look at 2,048 samples](../absent-sites-are-declared.md#an-independent-trial) can pass the frame. Only a count of all can refuse it.

**Test.** `test_a_large_panel_is_not_counted_whole_for_a_frame_that_clearly_agrees` in `tests/genotypes/test_absent_sites.py`.
