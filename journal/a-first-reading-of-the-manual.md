# A first reading of the manual

**The problem.** Testers had to read many sentences of the manual twice. Its writers could not see which, since they knew what was meant.

**What we did.** Five pages were rewritten as task, example and explanation, and old disks got a page of their own. Their writer then went through them once more, and mended some fifty passages.
After that, a model that knew nothing of kinmul read the README, using.md and those six pages, once each. It wrote what each paragraph means in a sentence of its own, and marked where it stumbled.

| page | paragraphs | stumbled over |
| --- | --- | --- |
| files.md | 49 | 13 |
| stored-cohorts.md | 34 | 11 |
| pca.md | 29 | 10 |
| pc-relate.md | 22 | 8 |
| failures.md | 23 | 7 |
| old-disks.md | 21 | 12 |

So **a third of the paragraphs were still hard after two rewritings.** The reader's sentences were mostly right even then, but it had needed a second reading. These were the causes:

- "It", "those" and "the two" with two possible meanings.
- A term that a later page explains, such as batch, quota, confirmed or 503.
- A rule without the problem that it solves. The witnesses made sense only once the page said what the simpler rule would cost.
- One word for two things. "Array" is a genotyping array and a numpy array, and "panel" was a lookup's large cohort and an array.

It also listed 25 contradictions. Most were only apparent, but three were faults of the manual. One page said that an old disk stops the service, without saying that this holds only for a single ledger or store.
One told the operator to empty a disk that might be the best one left. And `--keep-access` was mentioned only after the command that needs it.

We rewrote each marked passage, and looked its facts up in the source where they were in doubt. **No second reader has tried the result,** and the other pages have had no such reading.
"Word", for a value of `--absent`, stays, since the program's messages use it. The page now defines it.

## Docstrings

A search found 96 functions, written or changed since 5be2bace, whose docstring began with a remark such as "Also counts" or "From each tally". We rewrote 89. The other seven mostly describe a constructor's argument.
The same search finds some hundreds in older code, which we left.
