# N243: With stderr closed, remarks end up among the data

Status: fixed. Found by a testing model.

**How it showed.** After `2>&-`, notes and errors were printed on stdout, before the JSON or the list. A file that the command opened got descriptor 2, and with it whatever a native library wrote there.

**Cause.** Python sets `sys.stderr` to `None`, which `print` takes for stdout. A new file gets the lowest free descriptor.

**Fix.** The command first opens the null device in place of each closed standard stream.

**Cost.** None.

**Test.** `tests/cli/test_closed_streams.py`.
