# N2690: On conda-forge's Python, workers cannot send each other large replies

Status: fixed. Found by a testing model.

**How it showed.** `kinmul up` started on conda-forge's Python 3.12, and the smallest jobs ended. A table of 3,000 samples at 40,000 markers had no stripe after 100 s, and `status` said that one worker
got no answer from another. The workers' logs had 6,500 times `module 'socket' has no attribute 'TCP_NOTSENT_LOWAT'`.

**Cause.** It is that of [N1961](N1961-conda-forges-python.md). The queue of a machine's link was written after that fix, and brought in two more names that this Python lacks: that option, and `os.memfd_create` for
a worker that cannot open the queue's file. The test of N1961 hid only the names that had mattered then, and its job is too small to take a turn on the link.

**Fix.** The option is given by its number, and the queue uses `disks.memory_file`. The same table then took 2.8 s on that Python, which also computed 150 relationship matrices, a backup and a restore.

**Test.** `tests/deploy/test_other_pythons.py` now also searches the source for each name that this Python lacks, since no single job reaches every line.
