# N2480: A merge forgets what its parts' absent sites mean

Status: fixed. Found by a testing model. No released version could merge cohorts.

**How it showed.** In two ways, both without a word:

- Two genomes were merged with `--absent ref,ref`, and then compared with an array by `--align --absent missing`, as the manual says for a cohort that has its word. The 1,488 of 4,000 sites at which both genomes are 0/0 were left out, which distorts kinships.
- A cohort that had grown was merged, and the merged cohort was given the word `ref`. Its batches got 0/0 at sites where their calls had never been kept. Without the merge, that is refused.

**Cause.** A merge kept only the word `missing`, so the lone `missing` went to it as to any cohort without a word. The guard against filling a grown cohort looked for the step `append`, and a part's steps have a prefix.

**Fix.** The merge has the word `ref` if both parts have `ref` or `merged`. The guard looks into the parts, and takes a part whose history was too long to record for one that has grown.

Three unjust refusals lay on the same road. A merge that had left out whole chromosomes could not be filled. `verify` never filled a merged cohort, and so refused a right result. It also refused to fill a cohort that had lost chromosomes in two commands, since the second command forgot the first one's places.

**How it was found.** By listing every reader of a cohort's steps, and asking of each whether it sees a part's. Then 400 random chains of uploads, filters, appends and merges were compared with what `verify` makes of their files.

**Test.** `test_a_merge_of_genomes_keeps_their_word` and the two tests after it, in `tests/genotypes/test_roads.py`.
