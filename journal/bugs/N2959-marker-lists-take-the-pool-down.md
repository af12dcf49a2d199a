# N2959: One matrix with long marker lists takes the whole pool down

Status: fixed. Found by a testing model.

**How it showed.** A matrix had frequencies and weights at a million markers, and each worker had the share of the coordinator's link that 600 would have. All workers were called down, and stayed so. Other users' jobs stood still, and the coordinator sent the same lists again and again.

**Cause.** The lists went to all workers at once, within the calls that show a worker to be alive. No call ended within its deadline, and each began anew.

**Fix.** Only 16 MiB of lists are on their way at a time. A worker that gets some has 5 s for them, answers at once, and gets no second call meanwhile. See [the design](../sending-marker-lists.md).

**Tests.** `tests/coordinator/test_marker_lists.py`.
