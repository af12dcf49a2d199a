# N1000: A jointly called VCF of over 20 samples loses relatives without a word

Status: fixed. Found by a reviewing model.

**How it showed.** Two parents and 22 children were aligned with another cohort. A great-grandchild's kinship of 0.0625 fell by 0.04. For 21 unrelated genomes it fell by 0.007.

**Cause.** Only files of up to 20 samples were judged, though what counts is the number of founders. A large family also has no variant in a single copy, which was the evidence.

**Fix.** A VCF of any size is judged, and any other cohort of up to 500 samples. Copies are counted in founders' haplotypes. Over 100 samples pass if under 1% of the variants are at stake.
Such a cohort's loadings still serve projections. See [the design](../absent-sites.md#larger-files).

**Cost.** A VCF's calls are counted once as they are read. `--align` counts a cohort of up to 500 samples. A typed family without its monomorphic markers looks the same, and needs `--absent missing`.

**Test.** `test_a_joint_file_of_few_founders_is_refused_or_filled_and_a_typed_one_is_not` and the four after it, in `tests/genotypes/test_joint_files.py`.
