# N241: A position is read in part

Status: fixed. Found by a testing model.

**How it showed.** A `.pvar` position `1e+05`, as R writes 100000, was read as 1, and so was `1,000`. In a VCF an empty position was read as 0, 3000000000 as a negative number, and 4294967398 as 102. A `.bim` was read rightly or refused.

**Cause.** pgenlib stops at the first character that is no digit, as plink2 does. htslib takes an empty position for 0, and cyvcf2's `POS` has 32 bits.

**Fix.** A `.pvar` position must be a whole number in digits. `100000.0` and `+102` were read rightly, and still are. An empty position in a VCF is refused, and a large one is read whole.

**Cost.** The `.pvar` is read a second time, which takes about a second for a million markers. Such a file is now refused although plink2 reads it, with the same wrong positions.

**Test.** `test_a_pvar_position_that_would_be_read_in_part_is_refused` and the test after it, in `tests/genotypes/test_doubtful_inputs.py`.
