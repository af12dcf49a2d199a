# N3051: The page's Delete on the newest version took all versions, and named no filtered cohort

Status: fixed. Found by a testing model.

**How it showed.** After two appends, Delete on "crop (version 3)" removed all three versions for good. Somebody who undoes a bad batch
presses just that. The question listed neither the versions nor the filtered cohorts that went with them.

**Cause.** The newest version's row stood for the cohort's name, and so sent `all_versions`.

**Fix.** A row deletes its own version. The others go only if the user ticks a box, which is clear each time. The question lists every cohort
that will go, and nothing is deleted if that list has changed. A filtered cohort whose name another has taken outlives its parent, and the
page could not know that, so a cohort's description now has `had_name`.

Deleting the listed cohorts one by one would have been exact by construction, but not atomic. So `versions.js` repeats the ledger's rule in
six lines, and the test holds the two against each other. A filter that completes in the moment between the check and the deletion still
goes unlisted. It has no name, and its parent was meant to go.

**Test.** `test_delete_takes_exactly_what_it_lists` and `test_a_filtered_cohort_that_came_after_the_question_is_not_deleted` in
`tests/api/test_page_buttons.py`, in Chromium.
