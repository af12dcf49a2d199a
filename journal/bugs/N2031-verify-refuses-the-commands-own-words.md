# N2031: `verify` refuses the words of the command that made the result

Status: fixed. Found by a testing model.

**How it showed.** A cohort was stored as `merged` and aligned with `--absent missing,ref`. `verify` with the same option refused the right result. So it did for a lone `ref` that had found nothing to fill.

**Cause.** `verify` compared the user's words only with the word that the filled calls and sites imply, and took any other for a contradiction.

**Fix.** A word that the provenance records for that cohort agrees too, and so does a lone `missing` for two cohorts.

**Test.** `test_verify_finds_the_words_of_a_stored_cohort_and_of_an_earlier_version` and `test_verify_takes_the_commands_own_word_although_it_filled_nothing` in `tests/client/test_stored_filters.py`.
