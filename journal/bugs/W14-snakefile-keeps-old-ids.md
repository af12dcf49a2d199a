# W14: The example's Snakefile keeps old sample IDs

Status: fixed. Found by a reviewing model.

**How it showed.** After a sample swap was put right in a `.fam`, Snakemake found nothing to do, and the verified table kept the swapped IDs.

**Cause.** The rules listed only the `.bed` as their input.

**Fix.** The rules that upload and verify list all three files. The other examples keep nothing from one run to the next. The R example now gives its
table its name only once it is whole.

**Cost.** None.

**Test.** `test_the_snakemake_example_makes_a_table_again_after_a_sample_swap_is_corrected` in `tests/examples/test_examples.py`.
