# N2824: `verify` refuses right results after markers were matched anew

Status: fixed. Found by a testing model.

**How it showed.** It disowned a result of 0.3.0 whose first cohort was filled, ignored `--absent missing` for an old result of a file with a merge in its header, and read a `ref` batch as `missing` if no site had been filled.

**Cause.** The order had changed, a word that agreed with an empty record was discarded, and a batch's word was inferred from its counts.

**Fix.** The step `sorted` records the new order, and `verify` repeats the old one without it. The clients' versions could not decide that, since an old cohort may be aligned by a new client. A given `missing` fills in for a word that was not recorded, and a batch's recorded word is used.

**Test.** `tests/genotypes/test_matching.py`.
