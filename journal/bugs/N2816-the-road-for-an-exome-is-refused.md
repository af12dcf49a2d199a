# N2816: The manual's road for an exome is refused

Status: fixed. Found by a testing model.

**How it showed.** `--absent missing,ref --extract` blamed the list's names, because she was 0/0 at over half of the listed markers. A VCF without IDs was called empty.

**Cause.** The list was judged, and applied, before her absent sites were known.

**Fix.** The list goes by the other cohort's names, after both have been read. The guard against a false `ref` also refused short lists by chance, so it now needs a shortfall that Chernoff's bound rules out.

**Test.** `tests/genotypes/test_variant_sites.py`, the traits "short list" and "no IDs".
