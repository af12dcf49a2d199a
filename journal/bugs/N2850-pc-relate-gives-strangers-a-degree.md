# N2850: PC-Relate gives a degree to strangers of a rare ancestry

Status: fixed. Found by a testing model.

**How it showed.** Two strangers from another continent, among 400, were `siblings`, and a mother and child from there `duplicate`. Of 20 strangers of a minority among 10,000, 187 of 190 pairs got a degree. `grm --method pc-relate` wrote such entries without a warning.

**Cause.** Too few samples share the ancestry for a component. The review named most such pairs, but the file kept their degrees. A matrix's records lacked KING's counts, so it had no review.

**Fix.** `kinship.doubted` is the one rule, and such a pair's degree is `unknown` in the file, over HTTP and on the page. A matrix's tiles list their doubted entries, and the entries stay. [What PC-Relate may claim](../what-pc-relate-may-claim.md) has the options.

**Cost.** About 3 in 100 right pairs lose their degree. PC-Relate's matrix needs protocol 21, and no earlier one is reused.

**Test.** `test_two_strangers_of_a_rare_ancestry_get_no_degree_and_are_named` in `tests/pc_relate/test_job.py`, and `tests/reducers/test_review.py`.
