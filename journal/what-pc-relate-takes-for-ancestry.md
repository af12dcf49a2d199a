# What PC-Relate takes for ancestry

**The problem.** With no options, PC-Relate must decide which principal components are ancestry. [The first rule](components-for-pc-relate.md) was mended three times, each
time for one cohort that a tester had built, and the last fix left one bug and made another: [N1624](bugs/N1624-a-diverse-minority-makes-components-of-noise.md) led to
[N1625](bugs/N1625-a-diverse-and-inbred-minority.md) and [N1626](bugs/N1626-a-few-admixed-people-get-no-component.md). Nobody knew how often any rule erred.

So rules were compared by their errors over random cohorts, which mix small, diverse, inbred, admixed and hybrid groups. KING chooses the training set. A *false* pair is
two strangers who are listed. A pair of the first or second degree has a *wrong degree* if it is off by over a factor of √2, and is *lost* if it is under 0.0442. Pairs that the true
allele frequencies get wrong too do not count. Nothing here was timed.

## The candidates

These figures come from a prototype, on 200 cohorts with 2,270 pairs of relatives. 60 had two arrays, and 40 came from msprime with linkage.

| rule | false | wrong degree | of those, lost | worst error |
| --- | --- | --- | --- | --- |
| version 4 | 492 | 124 | 37 | 0.42 |
| regressing on the true ancestries | 380 | 158 | 46 | 0.52 |
| always ten components | 5,808 | 346 | 174 | 0.48 |
| as many as replicate between halves of the genome | 390 | 168 | 65 | 0.48 |
| each weighed by its replication | 388 | 138 | 7 | 0.39 |
| HeteroPCA with shrinkage | 111 | 222 | 94 | 0.38 |
| biwhitening | 281 | 115 | 30 | 0.39 |
| a unit diagonal | 388 | 113 | 29 | 0.38 |
| that, over 1 + the noise's edge | 1,190 | 128 | 8 | 0.39 |
| **that, unless two people could have made the component** | 417 | 110 | 16 | 0.38 |

- **No choice of components ends the errors.** The true ancestries do no better than version 4. What remains comes from ancestries that few people have, so the manual's promise had to narrow.
- A generous number of components is the worst rule. Sensitive rules lose relatives: KING misses inbred ones, so both train and become a component.
- Biwhitening is close, but takes eight more steps. Weights would change the `.pcs` file and `verify`.
- The last row was chosen. Scaling each sample by its own length needs no model of its variance, which is where versions 2 to 4 went wrong. `analyses/steps/standing_out.py` has the argument.

## The noise's edge with two arrays

The prototype took the edge from the mean number of calls. With two arrays its false pairs rose from 185 to 262 in 90 cohorts, and a cohort that needed no component got 12.
Once every sample has length 1, two samples with 1,000 calls have a chance correlation with the variance 1/1,000, however many calls the others have. The mean hides that.

A sample's chance correlations have variances that sum to y = Σ m₁₂ / m₁m₂, where m₁₂ counts the shared calls. The edge is (1 + √y)² if all have the same y, and the largest y
bounds it to first order. Two steps with one column compute every y. A cohort without missing calls needs neither.

Each line adds one change to the line that it names. "Promised" counts only pairs whose ancestries 20 training samples share.

| 90 cohorts with two arrays | false | promised false | wrong degree | lost | components |
| --- | --- | --- | --- | --- | --- |
| version 4 | 185 | 2 | 53 | 21 | 1.9 |
| the prototype | 262 | 37 | 45 | 8 | 2.3 |
| that, with the harmonic mean of the calls | 270 | 3 | 51 | 6 | 1.6 |
| the prototype, with the largest y | 244 | 3 | 48 | 7 | 1.7 |

| 240 such cohorts, with those 90 | false | promised false | wrong degree | lost |
| --- | --- | --- | --- | --- |
| version 4 | 344 | 21 | 148 | 56 |
| the largest y | 679 | 8 | 133 | 15 |
| **that, but each component is judged by the y of its own samples** | 550 | 6 | 130 | 15 |

- **A wrong guess:** that the components of noise made the extra false pairs. The true edge removed those components, and nearly all false pairs within the promise, but the total hardly fell. The
  rest are mostly groups of two to eight people whose real component lies under the edge, or cannot be told from a pair's. Judging each component by its own samples won back a part.
- The harmonic mean is a simpler bound. But one failed sample with two calls raises it by a half, and hides real ancestry.
- On these cohorts version 5 still has more false pairs than version 4, and two cohorts make 123 of the 206. On both fresh sets below it has fewer. The total is ruled by a few cohorts, so it is a noisy measure.

What else was tried, on 160 cohorts with two arrays and 120 without. Each trades false pairs for lost relatives, so none was taken.

| change to "the largest y" | false | wrong degree | lost |
| --- | --- | --- | --- |
| none | 523 | 167 | 24 |
| keep a component although a stronger one was taken for a pair's | 507 | 177 | 28 |
| keep all up to the last that passes | 491 | 183 | 42 |
| keep one that rests on over 2.5 people, without the edge | 486 | 179 | 38 |
| no test for pairs | 439 | 197 | 64 |

Taking y from the squared genotypes, and not from the calls, also allows for a population with few varying markers. It changed nothing with two arrays, and cut the false pairs
under msprime's linkage from 227 to 203 in 60 cohorts. It needs the heterozygous calls summed over samples, in every cohort, which no other step does. It was left out.

## On fresh seeds

These were run once, after the rule was fixed. `python -m experiments.pc_relate.error_rates 10000 300` repeats the first three pairs of lines. The last two used the prototype's generators.

| cohorts | version | false | wrong degree | lost | promised false | promised wrong degree |
| --- | --- | --- | --- | --- | --- | --- |
| 300 plain | 4 | 908 | 263 | 106 | 524 | 44 |
| | 5 | 681 | 205 | 38 | 2 in 6.2 million | 8 of 3,239 |
| 300 with two arrays | 4 | 589 | 173 | 64 | 77 | 27 |
| | 5 | 510 | 151 | 22 | 6 in 6.6 million | 7 of 2,170 |
| 300 with short blocks of linkage | 4 | 641 | 267 | 116 | 176 | 65 |
| | 5 | 539 | 200 | 35 | 0 in 6.3 million | 8 of 3,121 |
| 200 more with two arrays | 4 | 590 | 113 | 36 | 227 | 26 |
| | 5 | 326 | 89 | 11 | 6 in 4.5 million | 6 of 1,409 |
| 100 from msprime, 60 Mb and unpruned | 4 | 606 | 75 | 16 | 364 | 8 |
| | 5 | 253 | 69 | 7 | 176 in 1.3 million | 0 of 887 |

Of the 300 with two arrays, version 4 refused two and version 5 three.
The manual promises under 1 false pair in 100,000 and under 1 wrong degree in 100, without strong linkage. `tests/pc_relate/test_promise.py` holds 60 cohorts to that.

**What got worse.** Two strangers from another continent are now listed, at 0.31, since the search cannot tell them from siblings. The review names them.
BOLT-LMM's 379 Europeans get six components where they got five, and one more pair, at 0.046.

**What is still tuned.** The margin of 1.25 over the edge stands for linkage. It is too small for msprime's short genome, where one population got up to ten components.

**What is still bad.** A lone African among Europeans got a kinship of 2.3 with her child, in versions 4 and 5 alike. KING gave 0.24, so the review names the pair.

## The review's second signal

KING needs no allele frequencies. With the *larger* heterozygous count below the line, it is also right if one of the two samples is inbred. On the prototype's 300 cohorts:

| the review names a pair if | of 660 false | of 4,748 right |
| --- | --- | --- |
| KING gives under 0.6 of the kinship, as before | 480 | 279 |
| the genome's halves disagree | 32 | 4 |
| that KING is under 0.0442 | 526 | 17 |
| **it differs from the kinship by over √2, either way** | 563 | 192 |

The last was chosen, since it also names 118 of the 145 listed pairs with a wrong degree, and √2 is half a degree and no tuned number. On the 900 fresh cohorts it names 1,341 of
1,730 false pairs, and 387 right ones among 10,603 pairs of relatives. It drops no pair, since KING is low for relatives whose ancestries differ.

## Stored results

A plan names its version, and a result is reused only for an equal plan. Version 5 needs protocol 20, since an earlier worker would take it for version 4.
`earlier_rules.py` keeps the scales and the choice of versions 1 to 4, so that lost tiles get their recorded bits. On 18 random cohorts, five kinds of earlier plan gave the same bytes as before.
`verify` replays each version in turn, and says so if an earlier one made the components.

## An independent test

A testing model that wrote none of this tried to break it.

**The rates held.** On 240 fresh cohorts, seeds 77,000 to 77,079 of each kind, 2 of 5.0 million promised pairs of strangers were listed, and 3 of 2,295 pairs of relatives had a wrong degree.
343 degenerate cohorts had as few as 2 samples or 1 marker, or duplicates, empty samples, constant markers or disjoint arrays. None gave a crash, a warning or a NaN, and version 5 refused just those that version 4 did.

**"20 samples" did not hold in a large cohort** ([N1971](bugs/N1971-twenty-samples-are-too-few-in-a-large-cohort.md)). A group of g whose strangers have the apparent kinship φ has the strength θ = 2φ(g − 1), and
the eigenvalue (1 + θ)(1 + y/θ), where y is the training samples for each marker. That must exceed 1.25 (1 + √y)². The faintest ancestry that makes false relatives has φ = 0.0442.

| y | the least g, by that formula | missed | found | the manual says |
| --- | --- | --- | --- | --- |
| 0.3 | 18 | | 20 | 20 |
| 1 | 31 | 30 | 35 | 40 |
| 5 | 73 | 70 | 80 | 100 |

A smaller margin than 1.25 would lower these numbers, but it is already too small for strong linkage. So the promise was corrected, and the search was left alone.

**The review called a parent and child one person** where PC-Relate gave them an impossible kinship ([N1970](bugs/N1970-the-review-calls-relatives-one-person.md)).

**On a running cluster** nothing else broke.

- A cluster of 5be2bace stored two results, one of them for the 379 Europeans, and was upgraded. New requests reused neither search. The tiles of both searches and both lists were then
  damaged, and came back with the same hashes. `verify` accepted the old files, and said that an earlier version had chosen their components.
- A worker was killed during the search, twice. The files had the same bytes as without the fault.
- Tiny, constant and nearly empty cohorts, inbred lines, `--train`, `--pcs`, a filtered view and `grm` gave a result that `verify` accepts, or a true refusal. The view was reused, and not verified.
- Beside a small array, five or eight people from abroad got their component. Three did not, and the review named all three of their pairs.

The cost has not grown. The CPU-seconds are those of a whole cluster of five workers, for 3,900 samples at 40,000 markers. Each was run twice on a busy machine, so only a large change would show.
The steps were counted on a smaller cohort.

| missing calls | steps, version 4 | version 5 | CPU-seconds, 5be2bace | now |
| --- | --- | --- | --- | --- |
| none | 18 | 17 | 25, 21 | 24, 17 |
| 1% | 29 | 30 | 32, 27 | 24, 25 |

**The tests that version 5 changed.**

| test | verdict |
| --- | --- |
| N1621's expected failure | Stricter. The same cohort must now give the first degree. |
| N1625's expected failure | Stricter. The same cohort must give exactly one component. |
| N1626's expected failure | Its claim is withdrawn, and the manual says so. The new test holds the remedy to its word. |
| "two from abroad", now three | Weaker on purpose, since the rule for two is gone. The job's test checks that the review names the two. |
| the review's sentence in the job's test | As strict, and it now uses the default search, where it had used `pcs=0`. |
| the new test of the rates | It has teeth. Version 4 fails it with two arrays and with linkage, though not on the plain cohorts. |
