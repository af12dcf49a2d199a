# N3011: Saving 100 matrices runs out of open files

Status: fixed. Found by a testing model.

**How it showed.** Under a limit of 256 open files, which is the default on macOS, `kinmul grm --partition` with 100 groups computed its job and ended in "Too many open files".

**Cause.** Each matrix has four drafts with a lock each, and two open files, and all are written in one pass over the tiles.

**Fix.** A draft raises the process's soft limit to 1,024, if it is lower. One folder for all drafts would still have needed 200 files beside the connections.

**Test.** `test_the_files_of_a_hundred_matrices_are_drafted_under_the_limit_that_macos_sets` in `tests/client/test_drafts.py`.
