# N238: A dosage without a digit is read as 0

Status: fixed. Found by a testing model.

**How it showed.** In a VCF without `GT`, a `DS` of `,.`, or of `-` or `+` where it is declared an integer, was read as 0 (P21).

**Cause.** htslib reads those as 0, and kinmul looked only for a wholly empty dosage.

**Fix.** Their line is refused as damaged.

**Cost.** None.

**Test.** `test_a_dosage_without_a_digit_is_not_read_as_zero` in `tests/genotypes/test_doubtful_inputs.py`, which fails without the fix.
