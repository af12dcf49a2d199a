# N1926: `project` places samples too near to zero if the training set lacked their markers

Status: fixed. Found by simulation.

**How it shows.** Components are computed on a merged cohort, whose training samples all lack some of its markers. `project` then gets samples that have those markers. They lie too near to zero, by the share of their calls that are at such markers.

**Cause.** That of [N1925](N1925-a-projection-shrinks-if-the-training-set-lacks-markers.md). In a `.loadings` file such a marker looks like one with a single allele, so `project` could not tell.

**Fix.** Such a marker has the frequency `nan`, and [does not count in any sample's mean](../markers-without-a-loading.md). Loadings of an earlier version are refused if such markers could make up over 5% of a sample's calls.

**Test.** `tests/steps/test_shared_markers.py`, and `tests/cli/test_undefined_entries.py`.
