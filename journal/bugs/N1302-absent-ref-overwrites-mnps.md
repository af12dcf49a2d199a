# N1302: `--absent ref` makes a person 0/0 at variants that her file spells otherwise

Status: fixed. Found by a testing model.

**How it showed.** With 5% of her SNPs written as AA>GG or AT>GT, as FreeBayes does, her mother got 0.197, and a third degree was lost.

**Cause.** A marker counted as absent unless a line had its position and its alleles.

**Fix.** Both cohorts' lines are trimmed and split into single changes, and a marker that shares one with a listed line is never filled. If those are over 1% of the shared markers, the file is refused with the `bcftools norm` command that mends it.
Splitting the calls here was not chosen, since several lines can hold one change.

**Cost.** One more pass over the markers when sites are filled.

**Test.** `test_a_variant_in_another_spelling_does_not_become_reference` in `tests/genotypes/test_hidden_variant_sites.py`.
