# N235: A quoted X counts as an autosome

Status: fixed. Found by a testing model.

**How it showed.** A `.pvar` whose chromosomes were in quotes, as R writes them, was accepted, though plink2 refuses it. `"X"` was then kept among the autosomes, and likewise in a `.bim` (P21, P22).

**Cause.** Every name but those of the sex chromosomes and MT is taken for an autosome.

**Fix.** Files with a quote in a chromosome's name are refused.

**Cost.** Such files must be written again, even if they have no X.

**Test.** `test_a_quoted_x_is_not_taken_for_an_autosome` in `tests/genotypes/test_doubtful_inputs.py`, which fails without the fix.
