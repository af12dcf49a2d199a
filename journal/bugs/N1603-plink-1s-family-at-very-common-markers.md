# N1603: `--align` refuses PLINK 1's file of a typed family if all its markers are very common

Status: fixed. Found by a testing model.

**How it showed.** A trio, a family of four or eight, or two trios are said to hold only variant sites if every minor allele frequency is over 0.3. With frequencies from 0.2 up, on a real array and in simulated genomes, none was. `--absent missing` gives the right answer.

**Cause.** PLINK 1 counts the rarer allele, so a file is judged by its sites at which all are alike (N1300). Such a family has them at an eighth of its markers, and a family's variant sites have no fewer.

**What was considered.** Two strangers' 0/1 calls are never negatively correlated over typed markers, and are over variant sites. But siblings and unequal frequencies hide that, so on paper it would pass a real family's variant sites. That would turn a refusal into a wrong answer, and was not built.

**Fix.** [Absent sites are declared now](../absent-sites-are-declared.md). No file is judged to hold only variant sites, and `--absent missing` is asked of every typed cohort that lacks markers.

**Test.** `test_plink_1s_typed_trio_at_very_common_markers_is_taken_at_its_word` in `tests/genotypes/test_paired_kinds.py`.
