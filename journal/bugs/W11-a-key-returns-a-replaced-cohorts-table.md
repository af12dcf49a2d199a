# W11: A key returns the table of a cohort that has been replaced

Status: fixed. Found by a reviewing model.

**How it showed.** A script submitted two cohorts by name with a key. A new release with a missing call, more markers or markers on X was uploaded under the same name, and the script was run again. It got the old release's table, and no error.

**Cause.** A retry must find its job after a cohort was deleted, so admission answered every refusal of the cohorts with the key's job, if the request's text was the same.

**Fix.** The key's job is returned only if each side is either not found, or has the calls and labels that the job had. That also covers one side being deleted and the other replaced. A name that has become ambiguous is refused.

**Cost.** A retry whose cohorts are refused makes up to three more queries. A retry by a name that has become ambiguous has to give the ID.

**Test.** `test_a_key_does_not_answer_for_a_name_that_now_means_an_unfit_cohort` and `test_a_key_outlasts_one_cohort_only_while_the_other_is_unchanged` in `tests/api/test_submissions.py`.
