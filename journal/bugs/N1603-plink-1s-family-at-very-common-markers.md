# N1603: `--align` refuses PLINK 1's file of a typed family if all its markers are very common

Status: open. Found by a testing model.

**How it shows.** A trio, a family of four or eight, or two trios are said to hold only variant sites if every minor allele frequency is over 0.3. With frequencies from 0.2 up, on a real array and in simulated genomes, none was. `--absent missing` gives the right answer.

**Cause.** PLINK 1 counts the rarer allele, so a file is judged by its sites at which all are alike (N1300). Such a family has them at an eighth of its markers, and a family's variant sites have no fewer.

**What is left to try.** Two strangers' 0/1 calls are never negatively correlated over typed markers, and are over variant sites. But siblings and unequal frequencies hide that, so on paper it would pass a real family's variant sites. That would turn a refusal into a wrong answer, and was not built.

**Test.** `test_plink_1s_trio_passes_on_a_panel_of_very_common_markers` in `tests/genotypes/test_hidden_variant_sites.py`.
