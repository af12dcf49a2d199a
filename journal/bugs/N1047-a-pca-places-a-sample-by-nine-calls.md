# N1047: A PCA places a sample by a few calls without a note

Status: fixed. Found by a reviewing model.

**How it showed.** A sample with nine calls got its components like any other. The web page had no such note for a projection either.

**Cause.** A PCA's answer had no call rates.

**Fix.** Such a sample's row begins with its call rate, whose sign says whether it trained. Saving and the page name it. Counting the calls when the result is saved would have needed the cohort and live workers.

**Cost.** No earlier PCA over missing calls is reused.

**Test.** `test_the_page_has_the_files_and_the_warnings_of_the_command_line` in `tests/pc_relate/test_job.py`.
