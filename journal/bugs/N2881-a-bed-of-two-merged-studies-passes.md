# N2881: A `.bed` from a merge of two large studies passes without `--absent merged`

Status: fixed, apart from what is now in [N3290](N3290-what-an-input-cannot-show.md). It is what the fix of N2807 left.

**How it showed.** Two joint files of 260 people each list only their variant sites, and are merged and converted to a `.bed`. With `--missing pairwise` it was accepted, and 1.2% of its calls, all 0/0, were read as missing.

**Cause.** A `.bed` has no header that records the merge. The search looked for groups of up to 100 samples that lack over 5% of their calls, and a large study lacks few.

**Fix.** No group needs to be found. A variant with one carrier was in one file, so it is missing in all others, while two carriers can be in two files. So in a merge, the rare markers with the most 0/0 calls all have two carriers.
Fisher's exact test must put that under one in a million, and the file is then asked for its word. The test uses only each marker's counts, so it does not depend on the studies' sizes or order. An upload counts up to 16,384 evenly spread markers
while it reads, and stops as soon as no rare ones are left among them.

| tried | what it gave |
| --- | --- |
| ask for the word whenever calls are missing | Not built. Every array would be asked |
| count every marker in each chunk | 15 s of processor time for each GB at 600,000 markers, where a chunk has eight rows |
| Chernoff's bound in place of the exact test | It missed the case above, which has only about 40 markers with one carrier |
| allow 5% of strays, whatever the failed calls | It found no merge with 10% of failed calls, where a fifth of the pairs of carriers lose one. The allowance now follows the best called markers |
| Chao's bound among the best called markers | Not built. Relatives share their rare variants, so a family study on two arrays would be asked |

At 6,000 and 30,000 sites with frequencies down to 1 in 10,000, eight kinds of merge from 2 x 3 to 2 x 1,000 people were all found with up to 1% of failed calls, and 11 of the 16 with 10%. The earlier search still runs beside it.
Of 1,500 simulated cohorts of arrays and joint files, 28 were asked needlessly. In 27 of those, every sample had an exact duplicate. A false alarm costs `--absent missing`.

**Cost.** With `--missing pairwise` and no word, counting took 0.06 to 0.10 s of processor time for each GB. It now takes 0.09 to 0.16, or 0.39 to 0.53 for 60,000 rare markers (three runs in turn).

**The limit.** If the rare variants were filtered out after the merge, each study lacks some markers and has a carrier at every other. Two arrays without their monomorphic markers give the same bytes, and need the other word.
A study of 20 beside one of 500 was missed by this test if its file had few markers with one carrier. A cohort that is already stored is not examined again unless a tenth of its calls are missing.

**Test.** `tests/genotypes/test_merged_studies.py`.
