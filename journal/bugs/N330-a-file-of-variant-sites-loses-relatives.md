# N330: A file of variant sites alone loses relatives without a word

Status: fixed. Found by a testing model.

**How it showed.** One person's VCF, as a caller writes it, was aligned with a panel. A second-degree relative became a third-degree one, and third-degree ones vanished. So they did in a merged file with `./.` for 0/0.

**Cause.** Sites at which the person is 0/0 were dropped as unshared or missing, so the choice of markers depended on the genotypes.

**Fix.** Such a file is refused, and `--absent ref|missing` says what it means. See [the decision](../absent-sites.md).

**Cost.** A command that gave the biased result now needs `--absent missing`. A VCF's packed calls are counted once more.

**Test.** `tests/genotypes/test_absent_sites.py`, and `test_variant_sites_give_the_pairs_of_all_sites_whichever_side_is_stored` in `tests/client/test_stored_filters.py`, which fail without the fix.
