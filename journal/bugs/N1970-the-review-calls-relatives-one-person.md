# N1970: PC-Relate's review calls two people of a rare ancestry one person

Status: fixed. Found by a testing model.

**How it showed.** A parent and a child from another continent, alone among the cohort, got a kinship of over 1. The review named them as a pair on which KING disagrees. But it also said that they
"are one person, or identical twins", which invites the reader to drop one of them.

**Cause.** That sentence followed the pair's `DEGREE`, which follows PC-Relate's kinship alone. The pair's own counts showed that the two differ at many markers.

**Fix.** The review calls a pair one person only if KING's kinship is a duplicate's too. The kinship and its `DEGREE` are unchanged, and the manual says that they can be wrong there.
Inbred duplicates whose few heterozygous calls are mostly errors are now named only as a pair on which KING disagrees.

**Test.** `test_pc_relates_pair_is_called_one_person_only_if_king_agrees` in `tests/reducers/test_review.py`.
