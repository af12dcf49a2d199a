# The test of random roads

## The problem

Each feature was tested alone, and most wrong answers lay where two met. `tests/genotypes/test_roads.py` was the first reply. It follows genotypes through files,
stored cohorts, appends and projections, but it stops before any analysis, and has no service, view, lookup or command line.

## The design

`tests/roads` takes one true matrix through a real cluster. A seed chooses the formats, the way in which a caller or PLINK 1 would write the file, the filters,
the form of each list and table, files or stored cohorts, appends, views and lookups, and Python or the command line. Each analysis saves its files, which are held against
plain numpy, and then given to `verify`. Any refusal fails, except on the one road whose input does not say what it means.

It uses only what users have, so it also runs on earlier versions. plink2 was not taken as the reference, since it has no `--absent`, `--align` or PC-Relate. Other tests compare with it.
CI takes 60 seeds, in about four minutes. `KINMUL_ROADS=60:1000` takes others.

## What it finds in 45c0c932

27 of the 60 seeds fail there. The causes were told from each road's choices and message.

| bug | seeds |
| --- | --- |
| N701, `--absent ref` is ignored beside rejected candidates | 15, 33, 53, 54, 58 |
| N702, a merged VCF passes for a whole one | 2, 44, 45 |
| N709, a frame that counts the other allele | 39, 59 |
| N710, the manual's recipe for contaminated samples | 28 |
| N711, components are paired by position | 27 |
| N713, an unrelated set's rows are read as IDs | 7, 47 |
| N716, `--mind` keeps other samples | 20, 40 |
| a repeated append is taken for a new one | 4, 25 |
| N708, N1001 and N1003, PLINK 1's files of a few people | 13, 18, 34, 36, 50, 56, 57 |
| N714, `--remove` misses people after an append | 55 |
| N1005, a frame's level of names | 21 |

Seeds 96 and 97 also find N706, in which `project` ignores `--absent ref`.

## What it found in the mended version

N1003, N1005, N1007, and that the first fix of N1000 was too lenient.

The reference was wrong twice. It tested X for Hardy-Weinberg equilibrium without any sexes, and it left the training samples' call rates out of the loadings.
One refusal was right: a line with a FID is ambiguous if two cohorts have its IID and one has no families.

The seeds below 360 were run before the fix of N1007, and only 211 failed. After it, 974 seeds were run, up to 1,272, and none gave a wrong answer.
Two were refused, 638 and 738, since the tests' own writer had left chunks out of a Zarr folder.
