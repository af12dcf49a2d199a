# N2805: A marker without an ALT is kept only where a genome has a variant

Status: fixed. Found by a testing model.

**How it showed.** A grown cohort's first batch named no ALT at a quarter of its markers. Beside a genome, those were dropped just where she was 0/0. Her mean kinship with strangers was -0.018 for -0.002.

**Cause.** The filled copy had no ALT either, and two unnamed alleles are ambiguous.

**Fix.** Such a marker matches its filled copy, or her only line with its REF, whatever that line's ALT is.

**Test.** `tests/genotypes/test_variant_sites.py`, the trait "unnamed alleles"; `tests/genotypes/test_matching.py`.
