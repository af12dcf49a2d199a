# N787: The log of a name hides the uses of earlier versions

Status: fixed. Found by a reviewing model.

**How it showed.** After an append, `kinmul audit panel` no longer showed that Bob had used it (P47).

**Cause.** The command turned the name into the newest ID.

**Fix.** The log takes `all_versions`, which the command gives for a name, and the page always. [N1082](N1082-the-log-of-a-name-omits-collected-versions.md) added the versions that have been collected.

**Test.** `tests/growing/test_appending.py`, `test_the_commands_for_sharing_and_the_log_mean_all_versions`.
