# N3052: The page's form ran a job on an outgrown version, and titled it by a file's name

Status: fixed. Found by a testing model.

**How it showed.** A batch was appended while New job was open. The job ran on the old samples without a word, and was called "Table of b2.bed".
Different cohorts could have the same title in the list and in the form.

**Cause.** The form sent the ID that it had shown. An append moves the name to the new version, and a job's title fell back on the file's name.

**Fix.** Submit looks at the list again. If a chosen cohort was the newest and no longer is, it starts nothing, says so and offers the new
version. It does not look when it repeats a submission whose answer was lost. A job on an earlier version is titled "study (version 1)" if the
user may read the version that has the name. Cohorts of one owner with equal titles get their IDs after them.

**Test.** `test_a_job_runs_on_an_earlier_version_only_if_that_was_chosen` in `tests/api/test_page_buttons.py`.
