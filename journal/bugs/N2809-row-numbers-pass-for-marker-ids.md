# N2809: A Series' row numbers pass for marker IDs

Status: fixed. Found by a testing model.

**How it showed.** With markers that are numbered from 1, a column of `pd.read_table` gave each marker the next one's frequency. Strangers got 1.10.

**Cause.** Every Series was read by its index, also by the default one.

**Fix.** The rule of `pcs`: the default index is no label. Other unnamed numbers are IDs only if they have all the markers' IDs and no 0, and rows only if they ascend and no marker has a number for its ID. Anything else is refused.

**Test.** `tests/client/test_marker_files.py`.
