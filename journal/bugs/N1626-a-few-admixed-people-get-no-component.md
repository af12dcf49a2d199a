# N1626: Default PC-Relate can take a few admixed strangers for relatives

Status: open. No fix is possible without the lengths of shared segments, which were not tried. Found by a testing model.

**How it showed.** In simulated cohorts of 600 to 1,500, three to eight half-African people got no component, and strangers among them reached 0.09.

**Cause.** Hybrids whose other parental population is absent look like people with related fathers. Only the lengths of shared segments could tell the two apart.
It was first put down to [N1624](N1624-a-diverse-minority-makes-components-of-noise.md)'s fix, and its test misled, since it let all three hybrids train. KING gives them 0.07, so in the command only one trains,
and no search can find their ancestry. KING also agrees with the false kinship, so the review cannot name them.

**The limit.** [The manual](../../docs/pc-relate.md#what-to-expect) says which ancestries PC-Relate removes, and names this case. The remedy is to add people of the absent population.
[What PC-Relate takes for ancestry](../what-pc-relate-takes-for-ancestry.md) has the rates.

**Test.** `test_a_few_hybrids_are_strangers_once_both_of_their_populations_train` in `tests/pc_relate/test_arithmetic.py` shows the remedy. The expected failure is
`test_hybrids_whose_other_population_is_absent_have_no_kinship` in `tests/open_bugs/test_silent_errors.py`.
