# N1007: `--keep` or `--remove` hides that a joint VCF with rejected candidates has only variant sites

Status: fixed. Found by the test of random roads.

**How it showed.** Two of three people were kept. `--absent ref` added no site, and their kinships were too low by up to 0.08.

**Cause.** The rejected candidates defeat the test before the filter. The sites of the person who was left out defeat the test after it, since the others are 0/0 there.

**Fix.** A small VCF that has lost samples is also judged by which sites it lacks: the other cohort's rare variants, and hardly any common one.
The same evidence makes `--absent ref` fill a VCF of up to 100 samples, if nothing shows that it means the other cohort.

**Test.** `test_keep_does_not_hide_a_joint_file_with_rejected_candidates` in `tests/genotypes/test_roads.py`.
