# N1014: `--align` gives too low kinships for a joint VCF of over 20 samples that keeps rejected sites as 0/0, or for its `.bed`

Status: fixed. Found by a reviewing model.

**How it showed.** Such a file of one family passed beside one other person, and the sites at which the family is 0/0 were left out. N1000 has the size of the error.

**Cause.** The rejected candidates defeat the file's own test. The other cohort's prediction was used only for up to 20 samples. A `.bed` or `.pgen` of over 500 samples was not judged at all.

**Fix.** A file of any size is held against the other cohort's person who would lose most. It lacks sites if she shares rare variants with people in it who are not her kin, and yet has next to none
that nobody in it has. A large cohort is counted in growing parts, for as long as those show few founders. [The design](../absent-sites.md#outsiders) has the measurements and the limits.

**Cost.** If the markers differ, `--align` counts the first 500 samples of a larger cohort. Jobs without `--align`, or with the same markers, count nothing.

**Test.** The first four in `tests/genotypes/test_hidden_variant_sites.py`.

**Since 0.3.0** [absent sites are declared](../absent-sites-are-declared.md), and that test is gone. `tests/genotypes/test_paired_kinds.py` pairs every kind of file with every other.
