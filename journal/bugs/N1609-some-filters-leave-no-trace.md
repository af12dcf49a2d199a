# N1609: `--absent ref` fills the sites that a filter removed from one person's VCF, or a light one from a few people's, and kinship is too low

Status: open. Found by a testing model.

**How it shows.** One person's file is never judged for a filter's traces, nor a file of up to four beside fewer than 20 people. A removal of up to 5% is often missed in a family beside fewer than 20 people, beside another continent's people, and beside a single inbred line. With 5%, a grandchild's 0.125 was 0.09.

**Cause.** The option says that absent sites are 0/0. N1605 and N1608 contradict it only where the calls clearly do.

**What is left to try.** Apply N1608's test to one person. That was not done without real callers' files, which may lack a few percent of the fixed sites unfiltered, so that every genome would be refused. Until then, give the unfiltered file, or `--extract` the sites that passed.

**Test.** `test_a_filter_is_found_in_one_persons_file` in `tests/genotypes/test_hidden_variant_sites.py`.
