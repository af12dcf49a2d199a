# N23: No note although most of a `--keep` list is not found

Status: fixed. Found by a testing model.

**How it showed.** Of 10 listed samples, 3 existed. There was no note if both cohorts had those 3, and none from an upload or a filter.

**Cause.** The two cohorts' counts were added, and only jobs looked (R2).

**Fix.** A sample that both cohorts have counts once, and uploads and filters give the note too.

**Cost.** None.

**Test.** `test_a_list_of_which_most_is_not_found_is_noted_wherever_it_is_used` in `tests/client/test_uploads.py`.
