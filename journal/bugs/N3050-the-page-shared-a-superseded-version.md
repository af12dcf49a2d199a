# N3050: The page's Share gave a superseded version, and reported success

Status: fixed. Found by a testing model.

**How it showed.** Share was pressed on `study`, a batch was appended, and the share was confirmed. The colleague got only the old version,
under its file's name, and no later batch. A list that was ten seconds old did the same.

**Cause.** The dialog kept the ID of the version that was newest when the list was read. Delete checked that the versions were unchanged,
and Share did not.

**Fix.** Both go through `requireUnchanged` in `coordinator/web/lists.js`. It runs after the request's key is issued, and the service refuses
a key that is older than an append, so no append can come between the check and the share. Share on the row of an earlier version says what
the recipient will not get.

**Test.** `test_a_version_that_was_outgrown_meanwhile_is_not_shared` in `tests/api/test_page_buttons.py`, in Chromium.
