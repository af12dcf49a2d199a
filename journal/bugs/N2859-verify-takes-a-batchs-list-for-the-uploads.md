# N2859: `verify` takes a batch's list for the upload's

Status: fixed. Found by a testing model.

**How it showed.** After `upload --remove` and `append --remove`, `verify` asked for the batch's list, and then said that the result was not made from the files.

**Cause.** A given list replaced every list but those of another recorded name, and a batch's has no recorded name.

**Fix.** If some list has no name, the given one is used only for those, and for lists that are not found.

**Test.** `tests/cli/test_true_statements.py`.
