# N1961: `kinmul up` does not start on conda-forge's Python

Status: fixed. Found by a testing model.

**How it showed.** On conda-forge's Python 3.11.17, every node ended with `module 'os' has no attribute 'memfd_create'`. With a stand-in for that function, the cluster was still not ready after two minutes.

**Cause.** conda-forge builds Python against an old C library, so it leaves out what that lacks, whatever the machine has. We compared the names in `os`, `signal`, `socket`, `select`, `fcntl` and `mmap` with those of a Python built on Debian 12, and searched the source for each that was absent. kinmul used two: `os.memfd_create`, and `os.RWF_NOWAIT`, with which the single store reads a file that is in the page cache.

**Fix.** `disks.memory_file` calls the C library's `memfd_create`, and replaces five separate uses. Without `RWF_NOWAIT` the store reads in a thread, as it does on a shared file system. We did not measure what that costs.

**Test.** `tests/deploy/test_other_pythons.py` runs a cluster with those names hidden. `make install` and `make demo` were also run once on the real conda-forge build. The replicated layout was not.
