# N3058: Most cgroup limits were ignored when a node sized its workers

Status: fixed. Found by a testing model.

**How it showed.** Within 2 CPUs and 4 GiB under cgroup v1, a node started four workers of 8 cores and 16 GiB each.

**Cause.** Only the files of version 2 at the mount's root were read. That also missed the limits of a systemd unit and of a Slurm job.

**Fix.** `ops/sizing.py` follows `/proc/self/cgroup`, and takes the least limit of each of its cgroups and all above them, in both versions. The files
were imitated, so no real kill for memory was tried.

**Test.** `test_the_least_limit_of_any_cgroup_above_the_process_counts` in `tests/ops/test_sizing.py`.
