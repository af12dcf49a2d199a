# W3: An interrupted download leaves the old matrix under the new IDs

Status: fixed. Found by a reviewing model.

**How it showed.** Ctrl-C near the end of a download over an earlier result left the old matrix beside the new `.grm.id` and `.grm.json`. Tables,
lists of entries and `.kin0` files had the same flaw.

**Cause.** Each file was synced and renamed by itself, the small ones first.

**Fix.** `export.together` syncs all drafts, moves the old main file away, renames the others, and renames the main file last, with a sync of the
folder after each step. The list of `--unrelated` is one of the `.kin0` file's companions. Two commands that write the same result take turns, by a
lock file.

**Cost.** An interruption between the renames leaves no main file, and the result must be fetched again. Where there is no `flock`, as on Windows, two
commands that finish at the same moment are not kept apart.

**Test.** `tests/cli/test_result_files.py` looks at the folder around every rename, for five kinds of result, and lets a second download overtake the
first.
