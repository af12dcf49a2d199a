# N1001: `--align` keeps a person's indels only if she is heterozygous

Status: fixed. Found by a reviewing model.

**How it showed.** PLINK 1 writes one person's homozygous indel as `0 A`, or with its alleles swapped. Those were dropped as ambiguous, and the heterozygous ones kept.

**Cause.** Each marker was judged by its own labels, which in such a file follow the genotype.

**Fix.** If a file of up to 20 samples loses ten indels in these ways, all indels are dropped, and counted as ambiguous. They cannot be kept: `0 A` may be the reference of an insertion or the ALT of a deletion.

**Test.** `test_plink_1s_indels_of_a_few_people_go_whatever_their_calls` in `tests/genotypes/test_joint_files.py`.
