# What −1 means in an array

## The problem

scikit-allel writes −1 for a missing call. rrBLUP and sommer write −1 for a homozygous one, and NaN for a missing one. kinmul always took the first meaning, so a breeder's
array lost a third of its calls and had the others shifted. [N1900](bugs/N1900-centred-genotypes-are-read-as-missing.md) has the figures.

## Options

| rule | why not |
| --- | --- |
| Refuse if the share of −1 is large. | It needs a threshold. A merged panel lacks half of its calls, and centred rare variants can have hardly any −1. |
| Refuse −1 beside NaN. | It misses a centred array that was imputed, which is the usual input of those packages. And it refuses two ordinary arrays that were stacked, although their 2s prove the coding. |
| Read −1 without a 2 as centred. | Haplotypes of 0 and 1 with −1 for missing have the same values. |
| **Refuse −1 without a 2, and ask.** | Chosen. |

One 2 proves that an array is not coded −1, 0 and 1. Without any, both readings fit every value, so only the user can know. The verdict depends on the set of values alone, and so not on the
order of the samples, on chunks, on filters, or on how the markers are divided among `.npy` files.

The test is made when the array is opened, and stops at the first 2. That is nearly always in the first row, so an ordinary array costs one more row. An array without any 2 is read one more time.
Testing each chunk as it is packed was considered, and would save that row. But `--keep` reads only some chunks, so the verdict would have depended on where the samples lie.

`--minus-one genotype` is always obeyed, and refuses a 2. It is recorded as a step.

## Limits

- A centred array without a single −1 looks like 0 and 1 copies, if it is used alone or in `project`. So does any array in which centred rows were stacked on ordinary ones.
- The option covers all arrays of one call. To pair a centred array with an ordinary one, add 1 to it, or upload it first.
- `multiply` gives the products of 0, 1 and 2, and not of the centred values.

## What a second testing model found

- **A batch without −1 was misread beside a centred cohort** ([N1990](bugs/N1990-a-centred-batch-without-minus-one-is-misread.md)). A backcross has only two genotypes. It is now refused where two cohorts are paired.
  Letting it inherit the cohort's coding was rejected, because a rare-variant batch in the usual coding has the same values.
- **The refusal would have failed the black-box tests by chance.** Their load draws cohorts as small as 1 x 7, and 20 of 20,000 draws had −1 and no 2. The load now declares its −1. The other
  unseeded cohorts have at least 96 markers of which a third are 2, or at least 1,001 markers, or no missing calls.
- **Should more be accepted?** An array of nothing but −1 is refused, and so is a single sample with rare variants. Both readings fit every value of those, so no fact decides. A stored cohort
  in the usual coding proves nothing about the next array either. Masked entries do not count, whatever lies under the mask.
- One test changed: `test_label_shortcuts.py` marks its missing calls by −9. It tests how often they are counted, with the same assertions, so it is as strict.
  `vcf_fuzzing.py`'s fraction of 0.4,0.6 is as strict as 0.5,0.5 was, and the old value has its own test in both directions.
