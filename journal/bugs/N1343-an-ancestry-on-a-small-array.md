# N1343: PC-Relate makes siblings of all strangers of an ancestry that was typed on a small array

Status: fixed. Found by a testing model.

**How it showed.** 80 people from abroad had 1,300 of 20,000 markers, and all their 3,160 pairs were listed.

**Cause.** A sample trained only if its calls could show a second degree, so that ancestry was not fitted. But they could show a first degree, which it then got.

**Fix.** A sample trains if its calls can show its duplicate, which takes about 100. With `--pcs N` they must show a first degree, which takes about 400, since `pca` gives a poorly called sample
its full weight. An ancestry with fewer calls than that is still not fitted, and the review names its pairs ([N1345](N1345-markers-that-an-ancestry-lacks.md)).

That first let failed samples with 550 random calls train too, and a testing model showed that they took a component's place. So with `--pcs N`, a sample that
cannot show a second degree must also share 100 markers with the other such samples, on average.

One of eight such cohorts had once got three false pairs with `--pcs 1`. That did not repeat: in eight more on a cluster, strangers reached 0.072, as they do with the true component, and all had the degree `unknown`.

**Test.** `test_failed_samples_that_share_few_markers_…` and `test_an_ancestry_that_was_typed_on_a_small_array_trains` in `tests/pc_relate/test_job.py`.
