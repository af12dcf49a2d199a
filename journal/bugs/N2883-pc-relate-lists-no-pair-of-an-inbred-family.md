# N2883: PC-Relate lists no pair of an inbred family, and names no group of over 50

Status: open, and no fix is possible from the genotypes of unlinked markers. It is what the fix of N2851 left.

**How it shows.** Twelve calves with one grandsire on both sides, among 300 strangers, have a kinship of 0.125. All their pairs get less than 0, and the result names them as a group. Sixty such calves get at most 0.009, and are not named.

**Cause.** Their inbreeding equals their kinship, so their genotypes are those of a small population, and they become a component.

**What was tried.** A test of the carriers' inbreeding tells nothing, since a real ancestry has the same. [N2851's fix](N2851-pc-relate-loses-an-inbred-family-in-silence.md) names groups of up to 50, and `--train` with one member of the family gives its pairs. See [What PC-Relate may claim](../what-pc-relate-may-claim.md#the-inbred-family).

**Why no fix is possible.** Let the grandsire have g copies at a marker whose frequency is p. A calf's parent passes on the grandsire's allele or a stranger's, each half of the time, and so the counted allele with the chance
q = (g/2 + p)/2. The calves have different parents, so all their alleles are independent draws with that chance. That is exactly how strangers are drawn from a population with the frequencies q.
The two cohorts have one distribution, with the right answers 0.125 and 0. Whatever lists or names the calves must list or name those strangers as often. These are means of three simulations:

| | PC-Relate | KING | heterozygous calls |
| --- | --- | --- | --- |
| 12 calves | −0.042 | −0.000 | 0.347 |
| 12 strangers with the frequencies q | −0.043 | −0.007 | 0.343 |
| 60 calves | −0.008 | −0.004 | 0.345 |
| 60 such strangers | −0.008 | −0.004 | 0.345 |

So KING cannot supply the pairs either. To name groups of any size would be to warn of every ancestry in every mixed cohort, which is what the method is for. Only a declared fact decides, and `--train` takes it.
With linked markers and a map, the lengths of shared segments would differ. That is another method, which kinmul does not have.

**Test.** `test_the_calves_genotypes_are_those_of_strangers_from_another_population` works that distribution out. The expected failures are `test_the_pairs_of_an_inbred_family_are_listed` and `test_an_inbred_family_is_listed_or_named` in `tests/open_bugs/test_silent_errors.py`.
