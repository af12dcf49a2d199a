# N1300: Files of variant sites pass `--align` if both count the rarer allele, or if one is a frame

Status: fixed. Found by a testing model.

**How it showed.** Two strangers' VCFs went through `plink1.9 --make-bed`, and came out as parent and child.

**Cause.** PLINK 1 swaps the alleles where a person is 1/1, so those calls look like 0/0. Frames were never judged.

**Fix.** A few people's file that counts the rarer allele is judged by its sites at which all are alike, also among those that the other cohort does not list. Frames go through the same tests as files. Neither can be filled, so both are refused.

**Cost.** PLINK 1's file of an F1 hybrid, or of a trio at very common markers alone, looks the same, and needs `--absent missing`.

**Test.** `test_variant_sites_show_although_both_files_count_the_rarer_allele` and `test_a_frame_of_variant_sites_is_refused` in `tests/genotypes/test_hidden_variant_sites.py`.

**Since 0.3.0** [absent sites are declared](../absent-sites-are-declared.md), and that test is gone. `tests/genotypes/test_paired_kinds.py` pairs every kind of file with every other.
