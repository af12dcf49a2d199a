# N1313: `--absent ref` takes inbred lines for a filtered panel

Status: fixed. Found by a testing model.

**How it showed.** Two unfiltered joint VCFs of 25 lines were compared at 14,923 of their 21,484 sites. With 8 lines, or beside another ancestry, they were refused.

**Cause.** The fix of N1301 took every rare variant to be 0/1, and allowed nothing for drift.

**Fix.** One line's own 1/1 calls count as rare variants, and it takes three times as many 1/1 calls at the absent sites.

**Cost.** A light filter's traces were no longer found. N1605 has replaced the factor of three.

**Test.** `test_inbred_lines_are_not_taken_for_a_filtered_panel` in `tests/genotypes/test_hidden_variant_sites.py`. It fails on the source before the fix.

**Since 0.3.0** [absent sites are declared](../absent-sites-are-declared.md), and that test is gone. `tests/genotypes/test_paired_kinds.py` pairs every kind of file with every other.
