# N1622: With `--pcs N`, an ancestry on a small array does not train, and failed samples of a large cohort do

Status: fixed. Found by a testing model.

**How it showed.** Thirty people from abroad had 1,000 of 100,000 markers, and 434 of their pairs were named second degrees or siblings. And 20 failed samples with 2,000 of 600,000 calls took a component, so that 28 strangers' pairs were listed.

**Cause.** The first came from the last part of [N1343](N1343-an-ancestry-on-a-small-array.md)'s fix, which read a tally's number of missing calls where it meant their weights. The second had enough calls not to be examined.

**Fix.** It reads the weights. Samples that cannot show a third degree are examined too, and do not train if the other such samples hardly have their markers.

**Test.** `test_a_small_array_trains_a_number_of_components_…` and the next in `tests/pc_relate/test_job.py`.
