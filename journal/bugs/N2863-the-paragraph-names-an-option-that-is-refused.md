# N2863: The paragraph names `--autosomes`, which `kinship`, `grm` and `pca` refuse

Status: fixed. Found by a testing model.

**How it showed.** A reader who repeated the paragraph's options was told that there is no such option.

**Cause.** The default and the option record the same step.

**Fix.** The paragraph says what was done, and names no option for it. The manual says that it is an option of `upload`.

**Test.** `tests/cli/test_true_statements.py`.
