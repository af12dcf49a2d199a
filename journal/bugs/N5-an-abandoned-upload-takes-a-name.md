# N5: An abandoned upload takes its name from a newer cohort

Status: fixed. Found by a testing model.

**How it showed.** An upload named `york` hung at a paused coordinator, and was stopped with Ctrl-C. The corrected file was uploaded under that name through
another coordinator. The first then woke and served the completion, and `kinmul multiply york` gave the old file's table. A filter and a rename
that had been given up did the same.

**Cause.** Whichever request committed last took the name. A rename's `revision` guarded only against changes to the cohort that it renamed.

**Fix.** The ledger numbers each user's namings. `POST /uploads` tells the client the latest, and the completion carries it and is refused if its
name was given since. Without it, the number at the upload's first beginning counts. Resuming does not renew that, since a client that gets no answer
resumes, and that request can be late too. A rename whose name was given after the cohort got its revision only raises the revision. A client that
still waits asks again in both cases, so of two live requests the later still wins.

**Cost.** Migration 098 adds three columns, and two messages have a new optional field. A rename may take one more request. An older client's upload
is refused if its name was given while it ran. A caller over HTTP must look at the answer to a `PATCH` with a `revision`. One without a `revision` is
unconditional, as before.

**Test.** `test_a_request_that_was_given_up_takes_no_name_from_a_newer_cohort` and the two tests after it, in `tests/client/test_uploads.py`.
