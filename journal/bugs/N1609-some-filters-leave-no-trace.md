# N1609: `--absent ref` fills the sites that a filter removed from one person's VCF, or a light one from a few people's, and kinship is too low

Status: open, as an accepted limit. Found by a testing model.

**How it shows.** One person's file is never judged for a filter's traces, nor a file of up to four beside fewer than 20 people. A removal of up to 5% is often missed in a family beside fewer than 20 people, beside another continent's people, and beside a single inbred line. With 5%, a grandchild's 0.125 was 0.09.

**Cause.** The option says that absent sites are 0/0. N1605 and N1608 contradict it only where the calls clearly do.

**What was considered.** Apply N1608's test to one person. That was not done without real callers' files, which may lack a few percent of the fixed sites unfiltered, so that every genome would be refused. Until then, give the unfiltered file, or `--extract` the sites that passed.

**Fix.** None is possible: the calls cannot show it. [The word `ref` is the user's statement](../absent-sites-are-declared.md) that the file is unfiltered, and it is obeyed. The question, and the manual, say "unfiltered" and name `--extract` for a filtered file, which gives the right calls.

**Test.** `test_a_filtered_file_of_variant_sites_is_right_with_the_markers_that_passed` in `tests/genotypes/test_paired_kinds.py` shows the remedy. The expected failure is in `tests/open_bugs/test_inputs.py`.

**Since 0.3.0** this holds for a filtered file of any size, and for two words in the wrong order, since the tests of N1301, N1605 and N1608 were deleted.
