# N1303: `align=True` drops the swapped markers of one person's frame, and strangers become relatives

Status: fixed. Found by a testing model.

**How it showed.** One person's `.traw` from PLINK 1 was read as a DataFrame. All 200 strangers of a panel were her third-degree relatives.

**Cause.** A frame's genotypes are never swapped, and up to half of its markers could be dropped for that. PLINK 1 swaps just those at which she is 1/1.

**Fix.** If either side has up to 20 samples, markers with other alleles are refused from 0.2% up.

**Cost.** Give such a person's `.bed`, which is corrected.

**Test.** `test_a_frame_from_plink_1_does_not_lose_just_its_homozygous_variants` in `tests/genotypes/test_hidden_variant_sites.py`.
