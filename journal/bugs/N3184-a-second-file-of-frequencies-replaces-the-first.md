# N3184: A second `--read-freq` silently replaces the first

Status: fixed. Found by a reviewing model.

**How it showed.** Given two files, the command's parser kept only the last. `--weights` and `--partition` did the same. No job was run with such a command.

**Cause.** The guard against repeated lists covered only the options for reading a cohort.

**Fix.** These three options have it too.

**Test.** `test_a_second_list_does_not_replace_the_first` in `tests/cli/test_repeated_options.py`.
