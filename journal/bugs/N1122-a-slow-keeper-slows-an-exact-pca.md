# N1122: One slow or lost worker holds up an exact PCA

Status: fixed. Found by a reviewing model.

**How it showed.** With missing calls and over 5,000 samples, a keeper that answered each step 1.8 s late was waited for at every step. One that stalled had its part made again after a timeout, in twice the time (P3, P10).

**Cause.** Each part of the matrix had two keepers, and both had to answer. Patience began anew at each step, and at each tile while the part was made.

**Fix.** A part has three keepers on different machines, and the first two that agree suffice. Lateness adds up over the steps and tiles, and a stand-in gets ready while the job goes on.
See [the design](../pca-of-the-whole-matrix.md#three-keepers).

**Test.** The last four tests of `tests/steps/test_kept_matrix.py`.

**Cost.** The steps take half as much CPU and memory again. A pool with under three machines, or with room for only two copies, still makes a lost part again.
So does any pool that loses two keepers of one part. A keeper that is lost while its part is made leaves its share to the other two.
