# N3185: One file that was filtered by allele frequency is taken for a merge

Status: open. Found by a testing model.

**How it showed.** With `--missing pairwise`, an unmerged `.bed` with failed calls is refused until it has its word. That was so for 52 to 96 samples after `--maf 0.01`, and for 520 after `--maf 0.001`. 0.3.0 accepted them.
`verify` also refuses the input of such an earlier result, and so does a job on such a stored cohort with over a tenth of its calls missing. Both were shown through their functions only.
`--absent missing` is the right word. The message first offers `--absent merged`, which would make the failed calls 0/0.

**Cause.** The fix of [N2881](N2881-a-bed-of-two-merged-studies-passes.md) assumes that failed calls take no notice of the carriers. The filter ties them: a marker with one carrier stays only if at most 1 / (2 maf) samples are called.
With somewhat more samples than that, the best called rare markers all have two carriers, as in a merge.

**Why that fix stays.** Without it, a merge gives wrong answers without a word. This bug costs one option.

**Not tried yet.** A filter leaves a sharp floor of frequencies, but two equal studies that were merged can look the same. `verify` need not ask where the provenance shows that the file was accepted.

**Test.** `test_one_file_that_was_filtered_by_frequency_is_not_taken_for_a_merge` in `tests/open_bugs/test_inputs.py` is an expected failure.
