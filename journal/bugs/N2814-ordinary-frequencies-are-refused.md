# N2814: Ordinary frequencies are refused

Status: fixed. Found by a testing model.

**How it showed.** `--read-freq` refused plink2's own `.afreq` for a `nan` or a multi-allelic line, and a DataArray for values that were valid.

**Cause.** Each line had to have one number, and a DataArray's entries were turned into text one by one.

**Fix.** `nan` is accepted where the cohort has no call. A multi-allelic line gives the frequency of the marker's own ALT. A DataArray goes by its coordinate of IDs, or else by position.

**Test.** `tests/client/test_marker_files.py`.
