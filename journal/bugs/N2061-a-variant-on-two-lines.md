# N2061: A carrier becomes 0/0 if a merge has put her variant on two lines

Status: fixed. Found by a testing model.

**How it showed.** `bcftools merge` wrote `A>G,AT` for one person and `A>AT` for another. `--drop-unusable` dropped the first line, and `--absent merged` made the first person's `./.` on the second 0/0. After `bcftools merge -0`, the file itself has that 0/0.

**Cause.** Nothing compared a dropped line's alleles with those of the lines that were kept.

**Fix.** If files are read with `ref` or `merged`, a marker whose variant is also on a multi-allelic line is refused, or left out by `--drop-unusable`. Another variant at the same position is kept. A cohort that was stored before keeps its calls, and must be uploaded again.

**Test.** `tests/genotypes/test_two_lines.py`.
