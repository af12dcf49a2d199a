# N175: A refused `kinmul share` has shared the cohort

Status: fixed. Found by a testing model.

**How it showed.** `kinmul share york bob carl` exited 1, since there is no carl, and bob could then use the cohort. `--everyone` and `kinmul groups add` did the same.

**Cause.** The commands made one change after another.

**Fix.** A refusal takes back what the command had given, and a group that it had made. `--everyone` comes last.

**Cost.** The names before the misspelt one have access for a moment, and the audit log shows that. Only the service can tell which names exist, and it tells only by a change.

**Test.** `test_a_share_or_a_group_with_a_misspelt_name_gives_nobody_anything` in `tests/cli/test_commands.py`.
