# N2804: `--exclude` drops only a genome's reference calls

Status: fixed. Found by a testing model.

**How it showed.** In an append or a projection of a VCF without IDs, an excluded marker went where she was 0/0, and stayed where she had a variant. A note said that nothing was left out.

**Cause.** The list was applied to the cohort's names when filling, and to her own names when matching.

**Fix.** The other cohort's names decide for both. The note is made after matching. `--mind`, `--geno`, `--hwe` and `--maf` of such a file also wait, so they count the filled sites.

**Test.** `tests/genotypes/test_variant_sites.py`, the traits "exclusions" and "no IDs".
