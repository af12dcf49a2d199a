# N3060: `doctor` failed a sound cluster on an operator's Ray

Status: fixed. Found by a testing model.

**How it showed.** On the manual's own layout it always exited with 1: "head-0 does not listen".

**Cause.** It tried the port of a Ray head that kinmul does not start there.

**Fix.** Such a head is checked only by its drivers. A look for the opposite mistake found two clusters that cannot serve and passed: one whose
workers are drained, and one whose coordinator's gateway is out of reach. Both are now named. A fault that leaves the cluster serving, such as a lost
copy, still gives 1, since the manual's upgrade waits for 0 between two machines.

**Test.** The last three tests of `tests/ops/test_doctor.py`.
