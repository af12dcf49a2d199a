# N1624: Default PC-Relate makes relatives of strangers in a minority that is more diverse than the cohort

Status: fixed. Found by a testing model.

**How it showed.** Fully called Africans beside Europeans, with the frequencies of msprime's Out-of-Africa model and `--maf 0.01`, got 5 to 16 components. Up to 108 pairs of strangers were listed, and a parent and child fell to 0.16.

**Cause.** Alleles that are rare in the cohort are common in that minority, so its standardised calls vary two or three times as much. The search allowed only for inbreeding, and took that noise for ancestry.

**Fix.** A sample's variance is at least what its heterozygous calls show, each weighed as its marker is. In twelve such cohorts, with minorities of 2 to 100 and with admixed people, no stranger is listed any more, and no ancestry is lost.
The search has a new version, so no earlier one is reused, and `verify` may reject the third version's components.

**Cost.** One more step. And three or four half-African people among 600 to 1,500 no longer get a component, so as strangers they get 0.09, where their parents and children had got 0.11 to 0.15.
That is [N1626](N1626-a-few-admixed-people-get-no-component.md). [N1625](N1625-a-diverse-and-inbred-minority.md) remained too, until the search's fifth version.

**Test.** `test_a_minority_with_many_alleles_of_its_own_makes_no_components_of_noise` in `tests/pc_relate/test_arithmetic.py`.
