# N1821: The web page's Delete also removes a version that was appended after the question

Status: fixed. Found by a reviewing model, while fixing N1820.

**How it showed.** The page asked "Delete the genotypes of panel?". If a batch was appended before the answer, or in the ten seconds for which the list is kept, the new version was deleted too.

**Cause.** The request meant all versions of the name, whichever they were by then.

**Fix.** The page takes the deletion's key, reads the list again, and deletes only if the cohort has the versions and names that it showed. The service refuses a key that is older than a change of the versions, so no append fits between the check and the deletion.

**Cost.** One more request for each deletion.

**Test.** `tests/api/test_page_buttons.py`, `test_a_version_that_came_after_the_question_is_not_deleted`.
