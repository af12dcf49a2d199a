# N2881: A `.bed` from a merge of two large studies passes without `--absent merged`

Status: open. It is what the fix of N2807 left.

**How it shows.** Two joint files of 260 people each list only their variant sites, and are merged and converted to a `.bed`. With `--missing pairwise` it is accepted, and 1.2% of its calls, all 0/0, are read as missing. Rare alleles then seem commoner than they are.

**Cause.** A `.bed` has no header that records the merge. Each study lacks a few of the other's markers, as two arrays would, and the search for merged groups does not notice it.

**What was done.** [N2807's fix](N2807-a-merged-bed-of-over-500-passes.md) catches merges of small groups, and any merge that a header records. `--absent merged` gives the right calls.

**Test.** `test_a_bed_from_a_merge_of_studies_needs_its_word` in `tests/open_bugs/test_silent_errors.py`.
