# N1702: People of another ancestry who are appended to a large joint file lose their variants

Status: fixed. Found by a testing model.

**How it showed.** Eleven Africans were appended to a stored panel of 2,200 Europeans' variant sites. A parent and child got 0.174 for 0.131, with no refusal.

**Cause.** [N1601](N1601-a-large-panel-beside-another-ancestry.md)'s judgement was left out for a cohort whose markers cannot change, since that cannot be filled.

**Fix.** Such an append is refused by the same judgement. The message names the way that gives the right answer, as two cohorts.

**Cost.** A joint file of a few hundred may also lack over 1% of its own ancestry's variants, and an append to it then needs `--absent missing`. Cohorts that grew in this way before are not recognised, so the changelog has them uploaded again.

**Test.** `test_only_its_own_ancestry_joins_a_large_joint_file_unasked` in `tests/genotypes/test_hidden_variant_sites.py`, which fails without the fix.

**Since 0.3.0** [absent sites are declared](../absent-sites-are-declared.md), and that test is gone. `tests/genotypes/test_paired_kinds.py` pairs every kind of file with every other.
