# N210: A wrong URL that serves a web page is retried for 75 seconds

Status: fixed. Found by a reviewing model.

**How it showed.** With a web server's address in `KINMUL_URL`, a call tried for 75 s and then raised `Unavailable`. Before N19 it was refused at once. The test of that had been changed to put the page in place of a later answer.

**Cause.** Since N19 the page answers the challenge, and a failed challenge counted as a coordinator that is down.

**Fix.** A client that has never reached the service refuses the URL once another program has answered at each of its addresses. One that has reached it still waits, since an impostor may hold the port only while a coordinator is down.

**Cost.** None.

**Test.** `test_a_wrong_url_that_serves_a_page_is_refused_at_once` in `tests/client/test_changed_answers.py` has the old test's assertion again. Beside it, `test_a_proxy_that_the_environment_names_is_used` now looks at what the proxy carried, where it passed without any proxy. The programs that `tests/coordinator/test_cut_off.py` runs are ended with their nodes after the same 400 s at which pytest ended only the test. Repeated later, these cases, all but `test_cut_off.py`, passed 7 runs of 7. They have not been repeated on two busy cores.
