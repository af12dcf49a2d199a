# Files that list only variant sites

The guessing that this entry describes has been deleted, with most of the tests that it and its bugs name. See [Absent sites are declared](absent-sites-are-declared.md).

## The problem

A variant caller writes no line where its samples are all 0/0. `--align` dropped those sites as unshared, so the sites that were left depended on
the person's genotypes. The arithmetic was right and the relatives were gone. `bcftools merge` makes the same trouble in another form: it writes
`./.` where a person's own file had no line, and `--missing pairwise` then counted only the sites at which both people carry a variant.

Measured on the 379 people and 54,051 markers of BOLT-LMM's example. HG00116 and HG00120 have a kinship of 0.1064. Here HG00116 is in a file of the
variant sites of n people:

| n | 1 | 3 | 5 | 10 | 20 | 30 | 50 | 100 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sites lost | 70% | 45% | 35% | 23% | 13% | 8% | 4% | 1% |
| kinship | 0.076 | 0.084 | 0.093 | 0.101 | 0.104 | 0.105 | 0.106 | 0.106 |

So a trio's file, which has plenty of 0/0 calls, also turns a second degree into a third. From 20 people up the error is under 0.003.

## Telling such a file from a whole one

| test | verdict |
| --- | --- |
| the header names a caller | no: `bcftools view -c1` leaves no such line, and a caller can be told to write all sites |
| no 0/0 call at all | too narrow: splitting multi-allelic sites makes a few, and one such person may be merged into a whole panel |
| under one 0/0 call for 20 others | the first choice, and wrong: it refuses sound sequence data that counts the common allele, where nearly all calls are 1/1 |
| at most one 0/0 call for 20 of 0/1, in the cohort or in one sample | chosen. Every real person here has over 2.2 for each, 45 times the threshold |
| under 1/(2n+1) of the sites without a carrier, as a flat spectrum predicts | no: it refuses a few samples of simulated, common variants |
| under a quarter as many sites without a carrier as the other cohort's own counts predict | chosen, for up to 20 samples. It refused each variant-only file above up to n = 20, and passed each whole one |

The tests look at calls and not at formats, so they also find a `.bed` or a stored cohort that was made from such a VCF.

## What `--absent ref` does

The other cohort's markers are added to the file as 0/0 *before* aligning. Adding them afterwards would keep the A/T and C/G markers at which the person is
0/0 and drop those at which they are not, which is the same bias the other way round. For a stored cohort, workers make the column: it is number -1 in a derivation.

It invents as little as it can. It leaves alone `./.` in a one-person file, a site that the file lists and a filter dropped, and a chromosome that the file lacks.
It refuses a panel that has any shared site's alleles the other way round, as PLINK 1 writes them, since nothing then says which allele of an absent site is the reference.
It refuses a file with under a third of the variants that the panel's frequencies predict: an exome, or another genome build. A half would refuse two strangers' files.

## Judging a file by itself

The first design judged a side by the sites that it shared with the other, and let that guess overrule `--absent ref`. Testers broke it in both
directions (N700 to N707). The shared sites are the other file's variants, so a typed cohort that held the same person had a carrier at each, and was filled.

| option | verdict |
| --- | --- |
| `--absent` names a cohort, and is obeyed untested | no: a new option, and files given without it would still need a test |
| always fill both sides | no: an array beside a genome is the usual case |
| a file without any site that lacks a carrier | only as a last resort, if the option was given and neither side shows more. Twelve people at common markers look the same |
| under a tenth of the sites without a copy that Chao's estimator predicts from those with one and two | chosen. It needs no other cohort, and is counted before any filter, so `--keep` cannot hide it |
| the other cohort's prediction, only at sites where it has a carrier | chosen as well, since rejected candidates written as 0/0 defeat the first. Against fewer people, their 1/1 calls where the file has a single copy are the prediction. Giving up there, as at first, left a couple's file unfilled |
| for merged files, fewer 0/0 calls than Hardy-Weinberg predicts | wrong by itself: it refused a sound file with two poorly called relatives, and an existing test caught it |
| that, and fewer gaps beside 1/1 calls than beside 0/1 calls | chosen. Calls that fail do not depend on the genotype. Up to three samples with gaps are also each compared with the rest |

On BOLT-LMM's people, with 1, 2, 3, 5, 10 and 20 of them against 1, 3 and 100 others, five draws each: 90 of 90 files of variant sites were recognised, and 0 of 90 typed ones.
Merged files of 3, 10 and 100 people with 3% or 20% of their 0/0 calls written were all recognised, and none with 30%, 60% or 90% of calls missing at random.

`pairing.py` now fills and aligns for products, appends, projections and `verify`. Loadings take part through the counts that their frequencies predict.

A gVCF's uncalled blocks are refused. Reading END would need INFO in three decoders, and a real gVCF has `<NON_REF>` beside every ALT, so it needs converting anyway.

## Larger files

The limit of 20 samples came from unrelated people on an array. Genomes have more rare variants, and a family has fewer founders than samples (N1000).
Here is the mean change in a great-grandchild's kinship of 0.0625 over five draws, for BOLT-LMM's people and for simulated genomes of 100,000 sites:

| samples | 21 | 30 | 50 | 100 | 300 | 24 | 40 | 60 | 150 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| founders | 21 | 30 | 50 | 100 | 300 | 2 | 4 | 12 | 40 |
| array | -0.001 | 0.002 | 0.000 | 0.000 | 0.000 | -0.039 | -0.022 | -0.003 | 0.001 |
| genomes | -0.007 | -0.003 | -0.002 | 0.000 | 0.000 | -0.043 | -0.028 | -0.008 | -0.002 |

| option | verdict |
| --- | --- |
| refuse every VCF that has a carrier at each site | no: that is every reference panel, and the error there is nil |
| raise the limit | not enough: in a family nobody has a variant alone, so Chao's estimator sees nothing |
| count copies in founders' haplotypes | chosen. With h haplotypes, a file's own frequencies predict 1/h fewer heterozygous calls than it has, so no pedigree is needed. A backcross is exempt, since no variant is in two haplotypes |
| refuse only if over 1% of the heterozygous calls are at stake, by the file's own singletons and by the other cohort's calls | chosen for over 100 samples. It recognised all five draws of each column above with a change over 0.002, and none of the 90 typed files |
| the same for 21 to 100 samples | wrong: [a random road](random-roads.md) with 30 people passed, and two pairs changed sides of `--min`. Such a VCF now always needs `--absent` |

A typed family that was filtered by its own allele frequencies is refused too. Its markers depend on its genotypes in the same way.

## Outsiders

Rejected candidates hide a joint file's kind from its own counts (N1014). What remains is that it has a carrier at every shared site at which the other cohort has a variant.
A typed file does too, if the others are among its people or descend from them. Files of 21 to 600 samples and 2 to 100 founders were tried beside strangers, half-strangers, members and children,
with BOLT-LMM's people and with simulated genomes, in three draws each.

| option | verdict |
| --- | --- |
| predict the sites without a carrier from the other cohort's frequencies | wrong: it refused typed founders beside 200 of their children, in nearly every draw |
| one person's variants that a single sample has | too weak: in large families no variant is single, and it missed a loss of 7% |
| her variants in a single founder's haplotype that none of her kin in the file carry, or for which she is 1/1 | chosen |

It found every file that lost 4% of the person's variants or more, and most of those that lost 1% to 3%. It refused no typed file beside strangers, members or a child of two founders.
It does refuse a typed sibship beside the offspring of its siblings with each other.

## Parts of joint files

Somebody who was cut out of a joint file has 0/0 calls, as a typed person has (N1311). Files of 1, 3 and 30 people out of 2 to 60 founders were tried beside 1 to 100 others, who were typed, joint, filtered or cut out themselves.
So were typed files with a filter by frequency, a random loss, or a chip's markers. The people were BOLT-LMM's, simulated ones with an Fst of 0 and 0.1, and msprime's Africans and Europeans.

| option | verdict |
| --- | --- |
| read `##bcftools_viewCommand` or INFO's AN | no: they say that samples were cut, but not from what, and a `.bed` has neither |
| refuse whatever lacks the other's rare variants above all | no: that is every imputed or filtered file |
| that, if its people also carry too many of the rare variants that it lists | chosen. Among typed people a rare variant's carrier is anybody by chance, also beside a single person. The excess must be half of what the absent sites predict |
| tell the rarer variants by their number of carriers | wrong: a typed trio with a random loss was refused beside one member's duplicate. The share of 0/1 calls that is lost is now compared with that of 1/1 calls |
| let `--absent ref` fill every file in doubt | wrong: it filled a typed, filtered person beside a joint file. It now fills one only if no other could be meant |

It found nearly every file of up to five founders beside eight strangers or more, and most of up to 20. Random losses and sparse chips passed. Filtered people of the same ancestry were refused in a few draws, and foreigners in up to half.

## What is not found

- Part of a joint file beside a single inbred line, and in some draws beside one foreigner or a panel without rare markers (N1607).
- A loss that leaves fewer than 20 telling sites, as in a file of a few thousand markers.
- Among rejected candidates, a loss of up to 3% in a file of many small families. That moves a kinship by up to 0.005.
- PLINK 1's file of variant sites beside a typed one from PLINK 1, if the markers have no rare alleles. That was so only in simulations with flat frequencies.
