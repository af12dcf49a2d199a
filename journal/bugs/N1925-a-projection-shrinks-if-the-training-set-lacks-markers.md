# N1925: `pca --train` places samples too near to zero if the training set lacks their markers

Status: fixed. Found by simulation.

**How it showed.** If the training samples lacked 10% of the markers, fully typed samples were projected to 0.90 of their place. Samples of another panel were all put at 0.

**Cause.** A projection is a mean over all of a sample's calls, and a marker that no training sample has gets no loading.

**Fix.** The job fails if over 5% of a projected sample's calls are at such markers, and `verify` fails such a result of an earlier version. [N1926](N1926-project-counts-markers-without-a-loading.md) is what remains.

**Test.** `tests/steps/test_shared_markers.py`.
