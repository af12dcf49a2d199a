# Checking the sampled screen

The sampled screen discards pairs that nobody then counts, so a mistake in it would leave no trace in the answer. This entry has three parts: a second reading of its
proof and its rounding, the workers' check, and the screen of `kinmul verify`. Their author wrote none of the makers' code.

## The proof, read a second time

**It holds.** These are the steps, with what each needs.

1. Over a pair's shared markers, D = Σ (a − b)² = h₁ + h₂ − 2·HETHET + 4·IBS0. With S = 1 for two heterozygotes and −2 for opposite homozygotes, D = h₁ + h₂ − 2ΣS.
2. The kinship is (2h − D) / 4h, with h = min(h₁, h₂). If it is at least t, and **t ≤ ½**, then D ≤ (2 − 4t)·h ≤ (1 − 2t)(h₁ + h₂). So ΣS ≥ t·(h₁ + h₂), which is Σg ≥ 0.
3. For fixed genotypes, X = exp(μT − λ(P + B₁ + B₂)) is a product with one independent factor for each marker. The table's inequalities bound the mean of each by exp(−μg).
   So the mean of X is at most exp(μ(T − Σg)), and that is at most 1 **if μ ≥ 0**.
4. A pair is discarded only if X ≥ 2⁹⁰, **if λ > 0**. Markov's inequality ends the proof.

| doubt | verdict |
| --- | --- |
| A minimum near ½, or above | Step 2 fails beyond ½, so both sides take min(t, ½). A pair that is kept at a higher minimum is kept at ½ too. |
| A minimum of 0, or below | The proof holds, but strangers survive. Far below zero the rounding would also outgrow the margin. Neither is sampled. |
| The kinship is rounded | What is kept is decided by a float that was rounded once, or twice in lists of commit fe26d86. That lifts it by under 2⁻⁵². The makers lower t by 2⁻⁴⁰, and the check by at least 2⁻⁴⁸. |
| The printed six digits | They decide nothing. |
| A kinship that is not a number | It is kept, and arises only if h = 0 and D = 0. Then h₁ = h₂ = 0 and ΣS = 0, so Σg = 0. |
| Haploid species, inbred lines | They are the last case. Without heterozygous calls, a pair is kept only if it agrees wherever both are called. |
| Two cohorts | Nothing uses an allele frequency or a common origin. The classes may come from either cohort. |
| The codes that fill up a row | They are never drawn, and a missing call's margin may be negative. So they must add nothing to B, and they do not. |
| The pilot | It may choose the table in any way, since the draw that counts is made afterwards. No choice looks at the seeds. |
| Fallbacks | Whether a tile is crowded depends on the draw, but a fallback only keeps more. |
| Appends and repairs | Each pair of an answer is decided by one draw. A repair uses the job's stored draw, and must come to the stored entries. |
| The union bound | If R pairs are truly kept, any is lost with a probability of at most R·2⁻⁹⁰. The chance that a job both loses a pair and reports under 2²⁰ is at most 2⁻⁷⁰ for every R. That is a joint probability, and not one given the reported number. |

The bound rests on one assumption that the proof does not name. The draw is BLAKE3's output for the seeds and both cohorts' digests, so it is as independent as that
function is random. In return, nobody can choose which markers are drawn, and no sample that came later can meet an old draw.

A faulty maker is still caught only by Freivalds' test, which a wrong tile passes with a probability of 2⁻⁷⁰. The 2⁻⁹⁰ is for sound machines.

## The makers' rounding, against their code

- Chances are multiples of 2⁻¹⁶ and are compared with 16 uniform bits, so q is exact.
- The table is designed in floats, with 2⁻²³ added to each pair of margins. The check does not rely on that: it proves the stored integers.
- The cut is a fraction that is rounded down, with ln 2 rounded up. Each sample takes half of it less its B, rounded down again. So the makers keep all that the exact rule keeps.
- With 2²³ markers and a weight of 4, P is within ±2²⁷ and B within ±2⁵⁴. A bar is clipped to lie between −2²⁹ and 2²⁸. Clipping raises only one that is under −2²⁹, and that
  with any other is still under −2²⁷. So the sum of two fits 32 bits, and no pair is lost.

`tests/check/test_sampled.py` holds both sides against the rule in exact fractions. It also gives every pair the least P that the rule keeps.
We also ran 3,163 random cases once, of 1 to 23,000 markers, with inbred and uncalled samples and minima that a pair reaches exactly. None of the three screens lost any of 274,419 kept pairs.

## The workers' check

A checker takes from the plan only the table and the seeds, and shares only the markers' classes, which need no trust. It states S, g, T and the 90 bits itself.

1. **The inequalities** are proved in decimal arithmetic that rounds upwards, with exponents that are exact integers. Python's decimal exponential is correctly rounded, so the next number
   is an upper bound. That and the draw take 8 ms for a job. A margin that is three parts in 2²³ too low is refused.
2. **For each band,** one reading of the rows sums B, gathers the drawn markers and sketches them. B's terms are rounded up to 23 bits.
3. **For each tile,** one pass over the packed P makes Freivalds' test and finds the survivors. Those are recounted, reduced and compared with the maker's bytes, as before.

CPU milliseconds for 1,024² x 175,000 common markers, a quarter of them drawn. Each is the median of nine runs on one core of a Zen 5 whose load was 70 on 32 cores.

| step | the simplest way | chosen | how |
| --- | --- | --- | --- |
| B of a band | 40 | 9 | The relationship matrix's byte tables, against transposing 16 rows so that one permutation looks up two markers for all. AVX2 keeps the byte tables. |
| gathering a band | 3 x 13 | 13 | One `pext` pass for each weight, against one for all. The weights are applied to the sketches instead. |
| a whole band | | 31 to 46 | It includes three sketches and the rows' checksums. The full screen's one sketch takes 12. |
| Freivalds and the screen | 2.9 | 1.2 | Expanding the tile for numpy, against the pass that `--above` has. |
| hashing before a recount of 100 pairs | 17 | 0.35 | Each chunk with a survivor, in groups of four by four, against only the rows that are used. The 17 is four times a measured 4.2. |
| the recount of those | | 0.3 | |

So a tile's check takes about 2 ms beside a product of 40, or 1.3 beside 12 at a minimum of 0.0884.
In one whole job on 30,000 people, the check's library took 10% of the cluster's CPU and all checksums 3%, beside 39% for the products.

**The screen needed no new C.** A packed tile already has a number for each row and each column, which is added to its entries. The checker adds each sample's share of the bar to those.
A survivor is then simply a large entry, and the shares' part of sᵀ·C·r is known and is taken off.

**The hashing was the surprise.** A recount hashed every chunk that it touched. That costs nothing while a tile has one or two survivors, but a hundred touch nearly all chunks.
Leaving it out would let two workers that share a machine's rotten copy agree. So each band keeps a checksum of each row, made when its chunks had just been verified.

A band's rows are 45 MB, so one reading from memory takes about 3 ms. Summing B and gathering are three and four times that. Prefetching in the gather gained from nothing to a third, which is within
this machine's noise. We did not go on, since a band's work is done once for about a hundred tiles.

**Nothing of a draw outlives its job.** A lookup keeps its panel's sketches for later jobs, and a sampled sketch is the exception.

### What is caught

`tests/check/test_sampled_tiles.py` injects each fault into the workers' own code.

| fault | outcome |
| --- | --- |
| a maker lowers one entry of P, and leaves that pair out | the check fails, and the audit names the reply |
| its B is too low | the check fails, and the audit names the maker |
| it gathers four markers too few, or draws one other marker | the check fails, although no pair was lost |
| the plan's margins are too low | the job fails, and says that its screen could lose a pair |
| the plan asks for fewer bits, or every maker or every checker has a bug | the job fails, and nobody is blamed |
| a row rots in the checker's memory after it was sketched | the chunk is fetched again |

## Testing the bound

`tests/check/test_sampled_bound.py` builds 40 pairs of 4,000 markers that just reach the threshold. Most use the pairs of codes at which the table is tight. At a bound of 2⁻⁴, each may be lost
in 50 of 800 draws. These are the worst pair's losses:

| | makers | checkers | `verify` | margins without the variance |
| --- | --- | --- | --- | --- |
| kinship | 6 | 6 | 10 | 161 |
| `--above` | 3 | 3 | 3 | 38 |

Markov's inequality is loose by about a factor of eight here, so this test would miss a small error. The exact test above finds those.

Our first adversaries for `--above` were never lost at all. They were far from the threshold, and the markers that were then changed to reach it had much slack. Now their chances are tilted until their mean reaches it.
Even so, the naive margins stay within the bound for `--above`. At 2⁻⁷ they lost 16 of 1,536 where 12 are allowed, and for kinship 199. So the test demands a failure only for kinship.

## `kinmul verify`

It has a table, a pilot and a draw of its own, in 160 lines of numpy. The table comes from a grid of 200 choices of λ and μ. The pilot tries rising rates on 256 by 256 samples, and the draw that counts
is made afterwards. Survivors and listed pairs are counted from all markers. A block with too many is counted whole, as a list of under 1,024 samples is.

CPU seconds for one block of 2,048² x 175,000, in one run on one core. Counting every pair takes 86. The pilot takes 1 to 4, once.

| cohort of `benchmarks/releases.py` | drawn at 0.0442 | seconds | drawn at 0.0884 | seconds |
| --- | --- | --- | --- | --- |
| common variants | 29% | 14.5 | 7% | 4.3 |
| three ancestries | 53% | 27.3 | 13% | 6.7 |
| rare variants, 1% to 5% missing | 45% | 22.8 | 18% | 9.1 |

It gains more than the workers do, since it had five products where they had one, and now has three of a part of the markers. Nearly all that is left is BLAS.

The whole command on 4,096 people with common variants, with eight threads of BLAS on the busy machine, twice in turn: `--screen full` took 49.3 and 49.9 s, and the default 14.7 and 19.1.
At 0.0884 the default took 6.7 and 6.8 s. A third round was cut short by a time limit, and none ran on a quiet machine. With many cores the gain will be smaller, since the gathering has one thread.
