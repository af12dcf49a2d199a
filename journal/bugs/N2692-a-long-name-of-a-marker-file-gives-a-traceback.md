# N2692: A file of weights with a long name gives a traceback

Status: fixed. Found by a testing model.

**How it showed.** The name of a file of frequencies, weights or groups goes into the provenance. With over 200 characters, or a tab, the command ended with pydantic's traceback.

**Fix.** The file is refused, and the message says to rename it.

**Test.** `tests/client/test_marker_files.py`.
