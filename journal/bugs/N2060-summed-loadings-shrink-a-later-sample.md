# N2060: `project` places a sample too near to zero if it has mostly markers that many training samples lack

Status: open. Found by a testing model.

**How it shows.** Half of the training samples lack 4% of the markers. The PCA's own samples are placed well, so the loadings are summed. A later sample that has only those markers is projected to 0.51 of its place, with no note unless it has under 1,000 calls.

**Cause.** A summed loading is in proportion to its marker's training calls. Only the samples of the PCA's own cohort decide whether the loadings are fitted instead, and `.loadings` does not record those calls.

**What is left to try.** [Store each marker's training calls](../markers-without-a-loading.md), so that `project` knows each sample's factor. Until then, compute the components of the training samples with `--geno 0.05`. Every marker then has at least 95% of their calls.

**Test.** `tests/open_bugs/test_summed_loadings.py`, expected to fail.
