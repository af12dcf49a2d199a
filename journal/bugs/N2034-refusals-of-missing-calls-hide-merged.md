# N2034: The service's refusal of missing calls does not name `--absent merged`

Status: fixed. Found by a testing model.

**How it showed.** For a stored cohort, `client.submit` and HTTP offered only `--missing pairwise`, which is wrong for a merged VCF. The client's refusal named the word, but in a form that is refused for two files.

**Cause.** The service has a message of its own, and the client's was written for one cohort.

**Fix.** Both share a sentence that says when `merged` is the answer, and the client's gives the form for two cohorts.

**Test.** `test_the_refusal_of_a_merges_gaps_gives_the_words_for_two_cohorts` in `tests/genotypes/test_absent_sites.py`, and `test_a_merged_file_that_was_stored_unasked_is_refused` in `tests/client/test_stored_filters.py`.
