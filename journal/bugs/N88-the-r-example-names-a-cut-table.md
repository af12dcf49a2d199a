# N88: The R example gives a cut table its final name

Status: fixed. Found by a testing model.

**How it showed.** When the disk refused the table's last buffer, `examples/multiply.R` replaced the earlier table with the cut one and exited 0.

**Cause.** In R, a failure to close a file is only a warning.

**Fix.** Warnings are errors from the writing on.

**Cost.** None.

**Test.** `test_the_r_example_keeps_the_earlier_table_if_the_disk_is_full` in `tests/examples/test_examples.py`.
