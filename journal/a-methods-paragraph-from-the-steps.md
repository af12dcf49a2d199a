# A methods paragraph from the steps

## The problem

The paragraph was made from the *set* of a cohort's filters. A testing model uploaded a register with `--mind 0.05` and appended a batch without
it. The paragraph said that such samples were left out, and ten samples that lacked 30% of their calls were in the matrix
([N1880](bugs/N1880-the-methods-paragraph-states-filters-that-were-not-applied.md)). It also put `--mind` before `--geno` whatever the order
had been, and in that model's cohort the two orders keep 19,941 and 27,888 samples. It had no word of lists, chromosomes or alignment.

Better wording could not mend this, because three facts were never recorded:

- **A batch's thresholds.** An append kept the batch's counts and dropped its steps.
- **Whose calls a filter counted.** `kinship A B --maf 0.05` counts both cohorts together. Filtering each by itself leaves the same steps and other markers.
- **`--nonfounders`,** which changes what `--hwe` drops.

We found the last two only by asking what a reader would need in order to repeat the analysis.

## Where a batch's steps go

|option|for|against|
|---|---|---|
|a list nested in the `append` step|the plainest to read|the labels' model forbids unknown fields, so a coordinator of 0.2.0 fails on such a cohort during an upgrade, and six places build a `Step` from JSON|
|all steps of each batch in the flat list|no new field|a batch has 3 to 8 steps and the list holds 1,000, so it is full after 100 to 250 batches. Every manifest repeats it twice|
|**one copy for all batches that were prepared alike**|no new field, and it hardly grows|a summed step cannot give each batch's number of markers. Each `append` step still has that batch's counts|

We built only the third, in `data/history.py`. The first two were judged from the code. A register of 2,001 batches, one of which differs, has
under 520 steps, and its story has under 700 characters.

Our first plan merged a batch only with the one before it. Two arrays that alternate would then have filled the record in about 60 batches. So a batch
joins any equal group since the last filter of the whole cohort, and the group lists its numbers, as in `2-1001,1003-2002`.

A group also records the cohort's size after its last batch. An `append` beyond that size is not covered by it. That is how a batch that an earlier
coordinator appends in the middle of an upgrade is told as unknown, and is not given its neighbours' filters.

Earlier versions kept the first 500 steps and the latest append, and so could lose a later filter of the whole cohort without a trace. Now only appends
are thinned. If there are over 300 other steps, a step named `unrecorded` takes the place of some, and the paragraph says so.

A batch's steps lose the names of its lists, because the cohort's readers could not see those before. That also makes weekly lists with different names one group.

## One sentence for each step

`coordinator/results/preparation.py` has one table from a step's name to its sentence and option. A test finds every step that the source can record, and
fails if one is in neither that table nor the list of steps that change nothing. The paragraph is written when a manifest is read, from the cohorts of that
job. So a reused result describes its own request, and results of earlier versions get a true paragraph without a migration.

`tests/roads/reader.py` is a reader who has only the paragraph, the genotypes and the lists. It follows the options in the text with plain numpy, checks each
"remained", and must get the same matrix. The roads draw batches, filters between them, views of views, and two cohorts that are aligned and filtered together.

## What it leaves

- A list is named by its option and its counts, so the reader needs the list itself.
- A projection's paragraph does not say how the loadings were made. That is in the paragraph of their PCA.
- `--all-chromosomes` has no sentence. It shows only in that no sentence leaves out X, Y and MT.
- After a record that an earlier version had cut at 500 steps, new batches are numbered on from those that it kept.

## An independent test

A testing model that wrote none of this read about 25 paragraphs from a replicated cluster, and compared their counts with its inputs. They covered two aligned cohorts in both
orders, a large stored panel beside a few samples, `--new`, batches with each word of `--absent`, views of views, PCA, projections, three kinds of PC-Relate, a haploid species, and a
cohort that 5be2bace had begun. It did not recompute those results, which `tests/roads/test_repeating.py` does for tables and matrices. It found two faults:

- The sentence for `--absent ref` claimed too much ([N2010](bugs/N2010-the-paragraph-says-that-every-absent-site-was-filled.md)).
- `--allow-absent-chunks` left no trace ([N2011](bugs/N2011-absent-chunks-are-not-recorded.md)).

No paragraph named a file or a cohort. A colleague who was given only a result saw no cohort's name. The rest of the provenance has the names of the genotype files, as it had before.

It also upgraded that cluster of 16 nodes from 5be2bace, one node at a time, while two users uploaded, appended and multiplied. All 221 tables were right, and none was refused.
The longest took 12 s, while the first ledger was replaced. One trap: the client of 5be2bace takes its `User-Agent` from the installed package's metadata. Its source on the
`PYTHONPATH` of a 0.3.0 installation therefore calls itself 0.3.0, and that is how the older of those two users was served to the end. With its own metadata, it was refused.

The model also read the tests that changed:

|test|verdict|
|---|---|
|earlier clients store bare arrays, get plain products, and unshare|the mechanism is gone, and each such call is now tested to be refused|
|earlier clients save no analysis|weaker: one request stood for both `result` and `compact`, and a program without the JSON header was no longer tried. A new test has each of them|
|`test_help.py`, `test_installing.py` and `test_alerts.py`|as strict, since the last two now compare the whole build|
|`test_stored_filters.py`|stricter, since it now fixes the place of both extra steps|
