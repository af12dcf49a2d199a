# W9: One flipped bit in a coordinator gives a wrong relationship matrix

Status: fixed. Found by a reviewing model.

**How it showed.** One bit flipped in a coordinator's sum of the markers' counts. The relationship matrix was off by 10⁻² and passed every check.

**Cause.** Two machines agreed on the counts of each part of a cohort, but one coordinator added the parts and hashed the sum. The product, the check and both reducers took their weights from those bytes. The counts by which a client applies `--maf` and `--geno` to a stored cohort were the same sum.

**Fix.** Workers answer with a linear checksum of their counts and of the samples that they counted (`protocol/count_sums.py`), so the checksums of the parts add up to that of the whole. The plan carries that total, and every worker tests the counts against it before it makes or checks a tile. That also finds a call moved to another genotype, and a part or a sample that was counted twice. The worker tests too that each marker's counts add up to the number of samples, which is all that can be done for an older plan, and that the plan's rounding is fine enough. The coordinator tests the sum before it accepts a job, so that the client can simply submit again. A client tests the counts that it filters by.

**Cost.** Plans have a new field, `counts_checksum`, and the answer of `POST /v1/cohorts/{id}/counts` has `checksum`, which the client requires. Each worker weighs the counts once for each part that it counts and once for each job. With the fix of W5 it was timed in turn with fe26d86, four runs each, on eight workers of one idle 32-core machine; a run is the median of five warm jobs. The matrix of 3,000 samples at 60,000 markers took 1.44 s from submission to done before (1.37 to 1.80), and 1.59 s after (1.56 to 1.62), which is a tenth longer.

**Test.** `coordinator/test_adding_counts.py`, and two tests in `worker/test_marker_counts.py`.
