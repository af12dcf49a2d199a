# N2060: `project` places a sample too near to zero if it has mostly markers that many training samples lack

Status: fixed. Found by a testing model.

**How it shows.** Half of the training samples lack 4% of the markers. The PCA's own samples are placed well, so the loadings are summed. A later sample that has only those markers is projected to 0.51 of its place, with no note unless it has under 1,000 calls.

**Cause.** A summed loading is in proportion to its marker's training calls. Only the samples of the PCA's own cohort decide whether the loadings are fitted instead, and `.loadings` does not record those calls.

**Fix.** A summed loading is [brought to the mean count](../markers-without-a-loading.md#evening-the-sums) if its marker's training calls are over 5% from that mean. `project` refuses loadings of earlier versions where their number of missing calls allows the fault. It cannot tell without their `.eigenvec.json`.

**Test.** `tests/steps/test_summed_loadings.py`, and `tests/cli/test_undefined_entries.py` for `verify` and earlier loadings.
