# Multiplying the genotypes that the user meant

The check proves that a table is the product of what was uploaded. It cannot know whether that is what the user had in
mind. Tried from outside, six mistakes exited 0: a file shadowed a stored cohort, `--align` across genome builds matched
7 of 54,051 markers, `--drop-unusable` kept 1% of an imputed VCF, a pattern read a chromosome twice, a DataFrame's labels were
ignored, and Python counted chromosome X. Most had been counted on the terminal or warned of. Nobody reads that in a
pipeline, so each is now a refusal, with an option where it may be meant.

## How many markers may be lost

Pairs with a kinship of at least 0.0442 among 379 people of the 1000 Genomes Project, on one random subset of each size:

| markers kept | 54,051 (all) | 75% | 50% | 25% | 10% | 1% |
| --- | --- | --- | --- | --- | --- | --- |
| pairs | 5 | 5 | 7 | 8 | 63 | 4,783 |

The limit is one half. The harm really depends on the number of markers that remain, but a minimum number would refuse
small panels that were chosen on purpose. A large share lost is what shows that the user is mistaken about the files.

For `--align` the share is that of the cohort with fewer markers. Taking it of each cohort would refuse every SNP array
against a sequenced panel, and users would learn to pass `--allow-marker-loss` always. Leaving out X, Y and MT is not
counted as a loss, since plink2 does the same by default.

## The other choices

| case | chosen | not chosen |
| --- | --- | --- |
| a word names a cohort and files | refuse | preferring the cohort, which is as wrong for someone who has just rewritten the file |
| a marker is in two files | refuse if its position or its name repeats with the same alleles, on either strand (0.26 s for 54,051 markers) | comparing file names, which is kept only for `.npy` |
| a marker is twice in one file | refuse only if name, position and alleles are all equal | refusing two probes for one variant, which arrays often have |
| two DataFrames order their columns differently | reorder, as pandas would, since nothing is lost | refusing, as for files, where alleles may differ too |
| only one cohort has marker labels | pair the columns by position, with a note from the command line | refusing without `--by-position`, as 70aec57 did: scripts multiply a `.bed` by a plain array on purpose, and an array without labels can only be meant by position |
| a stored cohort has X in kinship | the service refuses, so HTTP users are covered too | the earlier warning, which only the command line gave |

Python and the command line had separate code for the way from files to a job, which is how their defaults came to differ.
Both now call `client/requests.py`, and a test compares their options and defaults.

## What still cannot be seen

A plain array is paired by position. A DataFrame does not say which allele it counts. One that is markers by samples
passes if its axes have no names and its markers are not named like `rs123` or `1:12345`. A pattern that misses a
chromosome looks whole, and samples on a `--keep` list that are not found are only counted, since one list may serve two cohorts.
