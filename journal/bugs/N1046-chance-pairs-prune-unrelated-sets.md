# N1046: Chance pairs push strangers out of the training set and of `--unrelated`

Status: fixed. Found by a reviewing model.

**How it showed.** 80 strangers were typed on two arrays that share 100 markers. Many were left out of both sets, without a word.

**Cause.** A pair counted although its degree was `unknown`.

**Fix.** The training set ignores such a pair if it lacks half of the markers. An unrelated set cannot: the two may well be relatives, and it promises that no pair is above the threshold, as plink2 does. It names the samples that only such pairs keep out.

**Cost.** Of two duplicates, the one with more calls no longer has the first claim to train.

**Test.** `test_chance_pairs_cost_no_place_in_the_training_set_and_are_named_in_an_unrelated_set` in `tests/pc_relate/test_job.py`.
