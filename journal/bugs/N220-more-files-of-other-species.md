# N220: Three more files of other species are refused or misread

Status: fixed. Found by a testing model.

**How it showed.** A VCF or BCF that `plink2 --sheep` had written was refused as damaged. `client.kinship` of a stored cohort counted its chromosome Z. A sheep VCF with DS and no GT lost the autosomes 23, 24 and 26 with `--drop-unusable`.

**Cause.** htslib logs an error for plink2's `##chrSet` line, which has keys without values, and every logged error counted as damage. N211 had not told the service about Z and W, and judged DS only by chromosomes that people lack.

**Fix.** That one complaint is passed over. Z and W are no autosomes anywhere. DS is read on the autosomes that a `##chrSet` line declares. Without that line, DS on 23, 24 or 26 is refused if the header lists 22, 23 and X, whatever the options.

**Cost.** DS without GT on Z or W is now unusable, as it is on X.

**Test.** `test_a_vcf_that_plink2_wrote_for_sheep_is_not_damaged` and the next two tests in `tests/genotypes/test_unread_labels.py`. The control of `test_dosages_on_chromosome_23_are_left_out_only_for_people` had 22, 23 and X, which is now refused, and has 21 for 22. The test after it covers people with both 22 and 23.
