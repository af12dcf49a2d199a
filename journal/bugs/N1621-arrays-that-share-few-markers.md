# N1621: PC-Relate can distort the kinships of a few better typed people if a cohort's arrays share under 1,600 common markers

Status: fixed. Found by simulation.

**How it showed.** Of 30 people from abroad, 28 had 1,200 of 40,000 markers. One of the other two and her child got 0.16, where it is 0.25.

**Cause.** The two fully typed people both trained, and became a component that explained part of their own genotypes. It was first put down to [N1345](N1345-markers-that-an-ancestry-lacks.md)'s
cause, and the plan was to choose the markers for each pair. That was not needed.

**Fix.** Version 5 of the search keeps no component that two people could have made. [What PC-Relate takes for ancestry](../what-pc-relate-takes-for-ancestry.md) has the rule and its rates. No earlier search is reused.

**Test.** `test_a_parent_and_child_on_the_larger_array_are_of_the_first_degree` in `tests/pc_relate/test_arrays.py`.
