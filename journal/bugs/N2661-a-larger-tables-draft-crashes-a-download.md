# N2661: The draft of a larger table crashes the next download to that path

Status: fixed. Found by a testing model.

**How it showed.** A download of a 6,200 by 6,200 table was killed. Saving a running job of 6,200 by 5,000 to the same path then raised a raw `KeyError((0, 5))`. No file was given its name.

**Cause.** `Blocks` takes every place in the earlier draft's seals for a block to examine. Since 7a82a95b, `fetch_ahead` looks all of them up in the new table, which has no such place. No release had this.

**Fix.** Only the places that the new table has are examined.

**Test.** `test_the_draft_of_a_larger_table_does_not_stop_a_running_jobs_download` in `tests/client/test_drafts.py`.
