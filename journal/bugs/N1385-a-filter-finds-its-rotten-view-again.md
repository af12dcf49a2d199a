# N1385: A filter of a sound cohort keeps giving the view that has rotted

Status: fixed. Found by a testing model.

**How it showed.** A view's stored choice rotted. The same filter on its sound parent then gave that view again, so its jobs failed until the user deleted a cohort that she had never named (P35).

**Cause.** A filter finds its earlier view by a key, whatever is known of that.

**Fix.** A derived cohort gives up its key once the scrub has found it damaged. A job that fails on it has it scrubbed next. An upload's key lasts only until it ends, so uploads were not affected.

**Cost.** None. The damaged view stays, and `doctor` names it, until it or its parent is deleted.

**Test.** `tests/client/test_views.py`, `test_the_same_filter_makes_a_new_view_once_the_former_is_known_to_be_damaged`.
