# N1925: `pca --train` places samples too near to zero if the training set lacks their markers

Status: fixed. Found by simulation.

**How it showed.** If the training samples lacked 10% of the markers, fully typed samples were projected to 0.90 of their place. Samples of another panel were all put at 0.

**Cause.** A projection is a mean over all of a sample's calls, and a marker that no training sample has gets no loading.

**Fix.** [Such markers do not count](../markers-without-a-loading.md), so the result is that of the cohort without them. `verify` fails a result of an earlier version if they make up over 5% of a projected sample's calls.

**Test.** `tests/steps/test_shared_markers.py`.
