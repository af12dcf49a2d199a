# N1801: A panel is judged by its first 2,048 samples

Status: fixed. Found by a reviewing model.

**How it showed.** A joint VCF of 150 passed `--align` beside a panel of two ancestries if its own ancestry came first, and a grandchild's kinship was 0.013 to 0.016 too high. In one trial `--absent ref` was ignored. The test of a frame's counted allele looked at the same few samples, in the client and in the coordinator.

**Cause.** To save time, a panel's allele frequencies were taken from its first rows.

**Fix.** [No statistic decides about sites now](../absent-sites-are-declared.md). The two tests that still use frequencies count all samples.

**Cost.** A frame that does not name its counted allele costs a count of the whole other cohort, unless a first look shows clear agreement ([N2033](N2033-a-frames-lookup-counts-the-whole-panel.md)).

**Test.** `test_a_frames_counted_allele_is_judged_by_all_of_a_panel` in `tests/genotypes/test_absent_sites.py`, and `tests/genotypes/test_paired_kinds.py`.
