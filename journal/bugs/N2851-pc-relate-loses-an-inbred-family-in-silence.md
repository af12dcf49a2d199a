# N2851: PC-Relate loses a mildly inbred family without a word

Status: fixed. Found by a testing model.

**How it showed.** Twelve calves with one grandsire on both sides, among 300 strangers, have a kinship of 0.125. None of their 66 pairs was listed, and there was no note.

**Cause.** Their inbreeding equals their kinship, so KING gives them 0. All train, and they become a component. Their genotypes are those of a small population, so no search can tell.

**Fix.** The result names each group of up to 50 training samples that got frequencies of its own, and says how `--train` overrides that. The pairs are still not listed until the user does so ([N2883](N2883-pc-relate-lists-no-pair-of-an-inbred-family.md)). See [What PC-Relate may claim](../what-pc-relate-may-claim.md).

**Test.** `test_an_inbred_family_that_passes_for_an_ancestry_is_named_and_can_be_overridden` in `tests/pc_relate/test_job.py`.
