# N1600: A large family's `.bed` of variant sites passes for a typed herd beside another family

Status: fixed. Found by a testing model.

**How it showed.** 120 offspring of four founders were not filled beside a trio's VCF, in spite of `--absent ref`. Every kinship was 0.04 too low. Two families with one sire passed without the option.

**Cause.** The fix of N1314 asked whether the other cohort is more often 0/0 at the absent sites. A few founders' variant sites hardly are, and ambiguous A/T and C/G markers counted as absent.

**Fix.** Only the sites that the file does not list count. The other cohort must also lose at least half as large a share of its 1/1 calls there as of its 0/1 calls, as it does by chance.

**Test.** `test_a_large_familys_bed_is_no_typed_herd_beside_another_familys_variant_sites` in `tests/genotypes/test_hidden_variant_sites.py`.

**Since 0.3.0** [absent sites are declared](../absent-sites-are-declared.md), and that test is gone. `tests/genotypes/test_paired_kinds.py` pairs every kind of file with every other.
