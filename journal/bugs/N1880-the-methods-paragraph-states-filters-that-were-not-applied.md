# N1880: The methods paragraph states filters that were not applied

Status: fixed. Found by a testing model.

**How it showed.** A register was uploaded with `--mind 0.05`, and a batch was appended without it. The paragraph said that samples with a missing call rate above 0.05 were left out,
while ten that lacked 30% of their calls were in the matrix. It also told `--mind` before `--geno` whatever their order was, and left out lists, chromosomes and alignment. No number in a result was wrong.

**Cause.** The paragraph was made from the set of both cohorts' filters, and an append did not record the batch's own steps.

**Fix.** [The paragraph follows the recorded steps](../a-methods-paragraph-from-the-steps.md), batch by batch. For cohorts of earlier versions it says what was not recorded.

**Test.** `tests/roads/test_repeating.py`, `tests/coordinator/test_methods.py` and `tests/upgrade/test_from_5be2bace.py`.
