# Telling contamination from ancestry

## The problem

`qc` called a sample contaminated if its F was below −0.15 and five robust standard deviations below the median, and the manual's `awk` line removed everybody below −0.15.
A testing model planted 30 contaminated samples among 28,000 people. `qc` named 52, and the other 22 were clean and admixed. The limit of −0.15 had been set by one simulation, in which
children of two continents reached −0.067. Any limit on F has a cohort that breaks it.

## What can be known

One sample's hard calls prove nothing: an even mixture of two inbred lines' DNA has exactly the calls of their hybrid. So the signal must come from the rest of the cohort.

Let a marker have the frequency p in the cohort, and p + a and p + b in the populations of somebody's parents. She is heterozygous with the probability

    2p(1 − p) + (1 − 2p)(a + b) − 2ab.

- The second term makes a diverse minority and its children look contaminated. It vanishes where p is near 1/2.
- The third is the excess of a child of two populations. If the cohort consists of those two, −ab is exactly the variance of the frequency between them, and the cohort lacks
  twice that many heterozygous calls at this marker (Wahlund's effect). So the term is small where the cohort lacks none, and the markers' counts show where that is.

Contamination adds heterozygous calls at every marker. So F is measured again at common markers that lack no heterozygous calls. That takes one more tally, which the service
already offers for stored cohorts. For a `.bed` of 20,000 x 60,000 it took 0.04 to 0.06 s of `qc`'s 0.8 to 1.0 s, in four runs on a busy machine.

## Options

Nine kinds of cohort with 10,000 markers were drawn from the Balding-Nichols model, each with the frequencies of an array and with mostly rare variants, four seeds each. The table has the clean people who were named.

| F is measured at | three populations, drift 0.25 | two of 90 people, 0.25 | a diverse minority | two breeds, 0.4 |
| --- | --- | --- | --- | --- |
| all markers, as before | 43 | 38 | 712 | 475 |
| the common ones, which hold half of the heterozygosity | 7 | 151 | 0 | 475 |
| the half with the least lack of heterozygous calls | 0 | 0 | 428 | 0 |
| that half of the common ones | 0 | 0 | 0 | 97 |
| **that quarter of the common ones** | 0 | 0 | 0 | 0 |

Each choice alone removes one term, as the formula says, and leaves the other. The markers that are chosen for many heterozygous calls have too many partly by chance, so a sample is held against
their observed rate where that is the higher.

Not built: a sample's inbreeding at its own allele frequencies from principal components. It needs the pool, and `qc` of files needs no service. It would not help a child of two populations either, whose excess remains.

## Rates of what was built

Eight new seeds each, with the array's and the rare frequencies added up. Each cohort has admixed people or children of two populations, except the first two and the last, and those of three populations have 30 people with F = 0.25.
Each has two samples of each degree of contamination: all, a half or a quarter of the calls at which a random other person differs became heterozygous. Cells are "before → now".

Each simulated row has 32 samples of each degree, and the real one 16.

| cohort | markers | clean people | clean, named | fully contaminated, named | half | a quarter |
| --- | --- | --- | --- | --- | --- | --- |
| one population of 500 | 10,000 | 7,904 | 0 → 0 | 32 → 32 | 32 → 31 | 32 → 12 |
| one of 60 | 10,000 | 864 | 0 → 0 | 32 → 32 | 32 → 29 | 32 → 3 |
| three, drift 0.12 | 10,000 | 25,984 | 0 → 0 | 32 → 32 | 32 → 31 | 17 → 7 |
| three, drift 0.25 | 10,000 | 25,984 | 86 → 0 | 32 → 32 | 31 → 23 | 3 → 3 |
| two of 90, drift 0.25 | 10,000 | 3,104 | 72 → 0 | 32 → 32 | 32 → 28 | 6 → 10 |
| a diverse minority of 3% | 10,000 | 23,904 | 1,457 → 0 | 32 → 32 | 32 → 28 | 29 → 5 |
| a minority of 7%, drift 0.25 | 10,000 | 24,864 | 454 → 0 | 32 → 32 | 32 → 28 | 16 → 9 |
| nearly all admixed, drift 0.15 | 10,000 | 17,184 | 0 → 0 | 32 → 32 | 32 → 30 | 25 → 4 |
| two breeds, drift 0.4 | 10,000 | 16,864 | 955 → 0 | 32 → 32 | 19 → 32 | 1 → 8 |
| one population of 500 | 50,000 | 7,904 | 0 → 0 | 32 → 32 | 32 → 32 | 32 → 28 |
| one of 60 | 50,000 | 864 | 0 → 0 | 32 → 32 | 32 → 32 | 32 → 2 |
| three, drift 0.12 | 50,000 | 25,984 | 0 → 0 | 32 → 32 | 32 → 32 | 17 → 26 |
| three, drift 0.25 | 50,000 | 25,984 | 6 → 0 | 32 → 32 | 32 → 32 | 6 → 12 |
| two of 90, drift 0.25 | 50,000 | 3,104 | 30 → 0 | 32 → 32 | 32 → 32 | 6 → 24 |
| a diverse minority of 3% | 50,000 | 23,904 | 1,460 → 0 | 32 → 32 | 32 → 32 | 32 → 28 |
| a minority of 7%, drift 0.25 | 50,000 | 24,864 | 448 → 0 | 32 → 32 | 32 → 32 | 14 → 25 |
| nearly all admixed, drift 0.15 | 50,000 | 17,184 | 0 → 0 | 32 → 32 | 32 → 32 | 30 → 12 |
| two breeds, drift 0.4 | 50,000 | 16,864 | 954 → 0 | 32 → 32 | 19 → 32 | 2 → 22 |
| the 379 real Europeans, planted anew each time | 54,051 | 2,984 | 0 → 0 | 16 → 16 | 16 → 16 | 16 → 9 |

- No clean person is named any more, among 296,296, of whom 5,922 were before.
- **The price is light contamination in a cohort with few markers**, since only about a tenth of the markers are used. In one population F at all markers is the better test, and it is still in `.het`.
- A first test expected every half-contaminated sample to be named at 10,000 markers. One of a strongly drifted minority had F = −0.167 at 844 markers, and was missed. The test now plants those in the majority, and a fully contaminated one in the minority.
- The limits of −0.15 and five deviations are the old ones, and were not tuned again. They decide only who is shown to the user, and nothing is dropped by them.
- A sample with few calls is now held to its own standard deviation. Before, a sample with 1% of its calls could be named by chance.

The limit remains for hybrids of inbred lines, and for children of very distant populations of which the cohort has hardly anybody. So the summary says "probably", and names that other cause.

## What a second testing model found

**Two kinds of marker hid even full contamination** ([N1991](bugs/N1991-useless-markers-hide-contamination-from-qc.md)). Taking the most heterozygous markers takes first those that say nothing: the ones that
only a few samples have, which are heterozygous by chance, and collapsed copies of a gene, which are heterozygous in everybody.

- The half and the quarter are now shares of calls, and not of markers. Without missing calls that is the same choice as before.
- A marker that is heterozygous in over 3/4 of its calls is left out. That is the midpoint between one locus's most, 1/2, and a collapsed one's 1, and no other value was tried.
  A test for too many heterozygous calls was considered instead. But in a large cohort with many contaminated samples it would reject every marker.

Afterwards, with missing calls at very uneven rates, none of 10,860 clean people was listed in the three kinds of cohort of the tests and the 379 Europeans, at four new seeds each.
Of 32 samples of each degree, 32 fully contaminated ones were listed, 32 half and 11 quarter contaminated ones.

Cohorts of one sample, of one marker, or without any call give an empty list and no warning. Inbred lines, F2s and a cohort of only hybrids list nobody. Ten hybrids among 190 inbred lines are all
listed, as the manual warns. For the Europeans the five reports are byte for byte plink2's. For 30,000 x 60,000 on a very busy machine, 5be2bace took 3.1 to 3.5 s and this version 2.7 to 3.7 s, in four alternating runs.

**The tests that changed:**

- `test_quality.py` asserts the list and the new sentence, and `test_stored_filters.py` compares one more file. Both are at least as strict.
- The test that was made easier after it failed was not replaced by one as strict: nothing checked a half-contaminated person outside the majority any more. The miss is real, and the table above
  shows it, so the first expectation was wrong at 10,000 markers. A new test holds the code to it at 50,000, where the table and the manual say that it holds. It passed at its first seed.
- The manual said only that "light contamination is not listed", and advised against `.het`. That hid a loss: of the quarter-contaminated, 249 of 592 are listed, and 348 were before. It now gives the rates.
