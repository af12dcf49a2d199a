# N1980: A projection shrinks if only a few training samples have some of its markers

Status: fixed. Found by a testing model.

**How it showed.** Of 400 training samples, one had a large array and the others half of its markers. Samples of the large array were projected to 0.50 of their place. With ten such training samples they lay at 0.70 to 0.82. If one of 1,000 training samples had a small array with markers of its own, that array's samples lay at 0.37. There was no note, in `pca --train`, `project` or PC-Relate with `--pcs N`.

**Cause.** A marker that few training samples have gets a loading near zero, and it still counted in each sample's mean. The first fix of [N1925](N1925-a-projection-shrinks-if-the-training-set-lacks-markers.md) looked only for markers that none had.

**Fix.** Such a marker [gets no loading, and does not count](../markers-without-a-loading.md). Earlier results must be computed again: `verify` passes them, and `project` refuses only some of their loadings.

**Test.** `test_a_projection_keeps_its_scale_if_few_training_samples_have_some_markers`.
