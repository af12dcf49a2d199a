# N1345: PC-Relate distorts the kinships of people who have markers that nearly all of their ancestry's training samples lack

Status: open. Found by simulation.

**How it showed.** Thirty training samples from abroad lack half of the markers.

- Two fully typed strangers from there, who do not train, get 0.15, also with the true components.
- If three of the thirty are fully typed, those become a component of their own, and a parent and child get 0.17. The command names the three.

One population does the same: where 95 of 100 people had a twentieth of the markers, two fully typed strangers who did not train got 0.13.

**Cause.** Nothing says what that ancestry's frequencies are at those markers.

**What was tried.** No way of placing the samples helps ([the journal](../placing-samples.md)), and no ridge can. Dropping a marker whenever a component's carriers lack it would,
on paper, lose most markers of a cohort with several small ancestries. The fix that is left is to let such a marker not count for that ancestry's samples alone. That changes the model's format,
both screens and both recounts.

**Until then,** exclude those markers, or compare with KING, as the review does.

**Test.** `tests/open_bugs/test_untyped_ancestry.py`.
