# N1621: PC-Relate can distort the kinships of a few better typed people if a cohort's arrays share under 1,600 common markers

Status: open. Found by simulation.

**How it showed.** Of 30 people from abroad, 28 had 1,200 of 40,000 markers. One of the other two and her child got 0.16, where it is 0.25.

**Cause.** That of [N1345](N1345-markers-that-an-ancestry-lacks.md), whose fix needs shared markers. With fewer, leaving the others out would name strangers by chance, and lose relatives on the other array.

**What was tried.** The job fails where two samples that did not train would pass for relatives. That does not catch a pair of which one trains. What is left to try is to choose the markers for each pair,
and to name its degree by those. That changes both screens, both recounts and the pairs' records.

**Until then,** compare such people's kinships with KING's, as the review does.

**Test.** `tests/open_bugs/test_disjoint_arrays.py`.
