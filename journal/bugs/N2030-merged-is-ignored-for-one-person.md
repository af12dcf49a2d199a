# N2030: `--absent merged` is ignored for one person who was cut out of a merged file

Status: fixed. Found by a testing model.

**How it showed.** Her `./.` stayed missing. The refusal of missing calls told her to pass `--absent merged`, which she had, and with `--missing pairwise` her 0/0 sites were left out without a word.

**Cause.** When `ref` also filled gaps, a file of one sample was exempt, since a caller's `./.` is a failed call. The new word kept that exemption, although a caller's file now has a word of its own.

**Fix.** `merged` fills every `./.`, however many samples the file has.

**Test.** `test_merged_is_obeyed_for_one_person_who_was_cut_out_of_a_merged_file` in `tests/genotypes/test_absent_sites.py`.
