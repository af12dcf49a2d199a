# N20: A site without ALT is paired with a deletion on the other strand

Status: fixed. Found by a testing model.

**How it showed.** A had the deletion TA>T, and B a monomorphic `0 A` at that position. `--align` called it `flipped_and_swapped`, and gave everybody in B two
copies of the deletion. With A and B exchanged, the marker was dropped.

**Cause.** The other strand was tried if B's alleles were single bases or unknown, whatever A's were. The fix of W4 covered only a swap on the same strand.

**Fix.** The other strand is tried only if all four alleles are single bases or unknown.

**Cost.** None.

**Test.** `test_only_a_snp_is_taken_for_one_on_the_other_strand` in `tests/genotypes/test_doubtful_inputs.py`, which also tries all pairs of nine alleles both ways round.
