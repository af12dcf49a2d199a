# What missing calls do to a matrix and to its components

## The problem

A testing model held kinmul against public reports of other programs, and used it as a breeder would. It found four cases in which every
number followed the manual's formula, and the result still misled:

| input | what came out |
| --- | --- |
| one population, typed on two panels without a common marker | PC2 split it by 40 deviations, with an eigenvalue of 9.4 beside noise of 1.4 ([N1920](bugs/N1920-pca-splits-panels-that-share-no-marker.md)) |
| a failed sample, or those panels | NaN in a whole matrix, and 2,500 pairs absent from a sparse one, without a word ([N1921](bugs/N1921-undefined-entries-without-a-note.md)) |
| a small chip of common markers | VanRaden's diagonal was 1.37 for 1.00 ([N1922](bugs/N1922-vanraden-inflates-a-smaller-chip.md)) |
| 0.5% of the calls missing | an eigenvalue of −0.005, at which rrBLUP stops ([N1923](bugs/N1923-an-indefinite-matrix-without-a-note.md)) |

Each had to be settled by a fact or by a proved bound, and not by a tuned threshold.

## Finding two samples that share no marker

No method is known that finds two disjoint sets among *n* in much less than *n*² comparisons. So the aim was to be exact always, and cheap
for the cohorts that occur.

| option | why not, or why |
| --- | --- |
| Use the counts that exact PCA has anyway | They exist in two places, on the leaders and on the keepers, and `--approx` has none. That makes three mechanisms. |
| Only the bound calls₁ + calls₂ > markers | It proves nothing once a chip has under half of the markers, which is usual in a herd. |
| Let the leader read the doubtful samples and compare all pairs | Quadratic for a herd of 500,000 on a small chip, and the leader would read the whole cohort. |
| **The same bound, over the markers of one doubtful sample at a time** | Chosen. It is exact for that sample, clears the rest of its array too, and uses the ordinary coded and checked steps. |

The steps that it took, for 1,000 samples at 5,000 markers, with 16 columns in a step:

| missing calls | steps |
| --- | --- |
| 1% at random | 0 |
| three chips with 100%, 40% and 10% of the markers, and 2% at random | 4 |
| call rates from 5% to 90%, at random, as in ancient DNA | 66 |
| 70% at random | 126 |

The last two rows are the worst case: one column for each sample with under half of its calls. A search takes up to some hundred steps,
so this is tolerable for thousands of such samples. For 100,000 it would take far longer than `--approx` itself. That was not run.

**A second bug behind the first.** The obvious advice was "train on one panel". Trying it showed that a projection is a mean over all of a
sample's calls, also at markers that no training sample has. With 10% of such calls, samples lay at 0.90 of their place, and with all of
them at exactly 0 ([N1925](bugs/N1925-a-projection-shrinks-if-the-training-set-lacks-markers.md)). The first fix refused a job in which that share was
over 5%. It was replaced by one that [gives the right answer](markers-without-a-loading.md).

## Undefined entries of a sparse matrix

A whole matrix holds its NaN, so the client counts them as it reads. A sparse one had thrown them away.

| option | why not, or why |
| --- | --- |
| Store them as records | Two panels of 50,000 would have 2.5 billion. |
| Let the client ask about the stored cohort | The cohort may be deleted, or not shared with the reader. |
| Bound them from the diagonal's counts | It can only say "may". It is used for PC-Relate's matrix and for earlier results. |
| **End each tile with a count for each sample** | Chosen. It is exact, and a tile without such pairs keeps its bytes. |

The screen loses none of them: it keeps every pair with Σ (term − cutoff) ≥ 0, and an empty sum is 0.

## A smaller chip

The right estimate divides each pair by the variances of its own markers. But the manual promises VanRaden's formula within 10⁻⁷, GCTA
divides as kinmul does, and the default method already gives an unbiased answer. So the formula stays, and a warning says what it does.

| trigger | why not, or why |
| --- | --- |
| a diagonal far from 1 | Inbreeding does that too. |
| the markers' counts alone | They name no sample, and hide a few animals on a small chip among many. |
| a factor over some percentage | A tuned threshold. |
| **each sample's mean variance, against Bernstein's bound for a random choice of markers** | Chosen. |

It costs one tally of the cohort when the job is accepted, only for VanRaden's matrix with missing calls. With frequencies from 0.02 to 0.5
and 300 samples, the bound is 5.1% for 3,000 calls and 1.2% for 50,000. The chip of common markers has a factor of 1.37, and all of its 150
animals are named. A random chip of the same size has none named.

## An indefinite matrix

Whether a matrix is indefinite takes its lowest eigenvalue, which costs more than the matrix. That it may be is a fact of the input: calls
are missing. Nearly every real cohort has some, so the sentence is part of the matrix's description, and not a note that users would
learn to skip. In Python it was first a warning, which stopped ordinary programs under `-W error`
([N1981](bugs/N1981-every-matrix-with-a-missing-call-warns.md)). Now it is in the matrix's `repr` and description.

## An independent check

A testing model that wrote none of the above read its tests and used it on a running cluster.

**The tests.** The work only added tests. It changed and removed none, so nothing became less strict. The check then replaced three of the
new ones, because their mechanism is gone. Two expected a refusal of samples whose markers the training set lacks. Their successors expect
the right scale, or NaN for exactly the samples that cannot be placed. The third expected a warning that a matrix may be indefinite, and
now expects that sentence in the description. No second model has read these three.

| tried | outcome |
| --- | --- |
| 379 real people with 0.1% and 5% of their calls removed, with user warnings as errors: both formulas, whole and sparse, `pca`, `project` and `verify` | One needless warning, [N1981](bugs/N1981-every-matrix-with-a-missing-call-warns.md). After its fix there was no warning and no refusal. |
| training sets in which 0 to 200 samples have the larger of two arrays | [N1980](bugs/N1980-a-few-training-samples-halve-a-projection.md), now [fixed](markers-without-a-loading.md). |
| the real people, with 60% of the markers removed from the training set | The projections equal those of the cohort without these markers. |
| 5,200 training samples that lack a fifth of the markers, with `--approx` and with the kept matrix | The scores differ by 10⁻⁶, and `verify` passes the exact ones. |
| 2,500 samples with 35% of their calls, at 3,000 markers | 17 seconds on a busy machine, and within 2 · 10⁻⁶ of the exact components. |
| a sparse matrix of 5.8 million entries, with 700,000 undefined pairs | `save`, `read` and `verify` all count them exactly. |
