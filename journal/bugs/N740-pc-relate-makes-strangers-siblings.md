# N740: PC-Relate takes strangers of a rare ancestry for siblings

Status: open. It was fixed, and came back for two such people. Found by a testing model.

**How it showed.** Two people from another continent, among 500, got a kinship of 0.30. Four populations of ten got 45 false pairs. There was no note.

**Cause.** A component was dropped if one sample had half of its squares, which holds for any two unequal outliers. Each component also needed 15 training samples.

**Fix.** An outlier loses only what it shares with nobody, and a component needs three samples. The command names samples that carry a component nearly alone, and the review names pairs that KING finds far less related. [Analyses of untypical cohorts](../analyses-of-untypical-cohorts.md) has the options. The job has a new version, so no earlier result is reused.

**Since then,** two such people are listed again, with [the degree `unknown`](N2850-pc-relate-gives-strangers-a-degree.md), while three get a component. [What PC-Relate takes for ancestry](../what-pc-relate-takes-for-ancestry.md) says why.

**Cost.** The job needs protocol 19.

**Test.** `test_an_ancestry_that_few_share_makes_no_relatives` and the next in `tests/pc_relate/test_arithmetic.py`, and `test_kinships_that_a_rare_ancestry_distorts_are_named` in `tests/pc_relate/test_job.py`.

**What is open.** The two still get a kinship of about 0.3. So `--unrelated` leaves one of them out, and a matrix keeps the entry, with a warning. Another search for components was decided against.
The expected failure is `test_two_strangers_from_abroad_have_no_kinship` in `tests/open_bugs/test_silent_errors.py`.
