# N1620: PC-Relate finds 16 components in noise if most samples lack the rare markers

Status: fixed. Found by simulation.

**How it showed.** In one population, with half of the markers rare or never called in training, all 16 candidates stood out. In cohorts of 100 to 200, up to 46 pairs of strangers were then named relatives.

**Cause.** The search uses only markers of at least 1%, but scaled each sample by its call rate over all markers. That doubled every eigenvalue. An array that is appended to sequenced samples is such a cohort.

**Fix.** The rate is over the markers of the search. As for [N1345](N1345-markers-that-an-ancestry-lacks.md), no earlier search over missing calls is reused.

**Cost.** One more step.

**Test.** `test_an_array_without_the_rare_markers_makes_no_components_of_noise` in `tests/pc_relate/test_arrays.py`.
