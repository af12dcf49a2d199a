# N211: Chromosome 23 of other species is still X in three places

Status: fixed. Found by a testing model.

**How it showed.** Kinship of a sheep file with the chromosomes 1 to 26 and X left out the autosomes 23, 24 and 26. In cattle, a variant on 23 and one on X at the same position were refused as duplicates. A cattle VCF with DS and no GT was refused at chromosome 23, and lost three autosomes with `--drop-unusable`.

**Cause.** [N176](N176-chromosome-23-of-other-species.md) left PLINK's numbers for people in these three places.

**Fix.** Autosomes are not chosen from a cohort that has 22, 23 and X, in one file or in several, nor from one with a bird's Z or W. In a cohort with a chromosome that people lack, duplicates are sought by the numbers as they are. If a VCF's header lists such a chromosome, DS is read on every numbered one.

**Cost.** Kinship now refuses a human cohort that calls X both 23 and X, and says how to give them one name. A file that shows none of these signs, such as sheep's autosomes alone in a `.bed`, cannot be told from people's. It is read as plink2 reads it without a species, and needs `--all-chromosomes`. In sheep, a variant on 23 and one on X with the same name, position and alleles are still refused, since they may be a copy in people.

**Test.** `test_autosomes_are_not_chosen_from_undeclared_sheep_in_one_file_or_in_several` and the next three tests in `tests/genotypes/test_unread_labels.py`.
