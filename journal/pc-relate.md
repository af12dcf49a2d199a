# PC-Relate from the plain product

**The problem.** With f a sample's expected count, r = g − f and d = √(f(2 − f)), both zero where a call is missing or f is within 0.02 of 0 or 2, the kinship is r₁·r₂ / d₁·d₂.
Those are two dense real products, and our fast kernel takes only genotypes. On an admixed cohort 5.3% of the entries do not count, so the plain table with a low-rank correction is not the numerator.

## The race

One tile of 1,024² at 60,416 markers with 1% missing and two components, on one thread of a busy Xeon with VNNI, by `experiments/pc_relate/two_products.py`.

| way | CPU ms | error against float64: worst; bound |
| --- | --- | --- |
| two products of rounded bytes | 704, before making the factors, parity or any check | 1.2 · 10⁻⁴; 1.6 · 10⁻² |
| **the plain product, a proven screen, and exact sums of what is left** | 97 + 2 + 11 for 59 pairs, and 101 for each band that is new to the worker | 10⁻⁶; about 10⁻⁵ |
| the same with a second screen in float32, for a crowded tile | 1,940 | the same bits |
| the exact sums of all pairs | 6,990 | the same bits |

The bytes' bound is a third of the third degree's threshold, and 16 bits would double their time. They were built only as that one-tile experiment. They would win where all pairs are wanted.

## The screen loses no pair

Let x = g − 1, or 0 for a missing call, so the coded product is P = x₁·x₂. Let m = f − 1, which is linear in the sample's design v, and z = r + m. So z = x where a marker counts, and z = m elsewhere.

1. r₁·r₂ = z₁·z₂ − m₁·r₂ − r₁·m₂ − m₁·m₂ = z₁·z₂ − v₁·h₂ − h₁·v₂, where h is the coefficients times r + m/2. That is exact, and needs k + 1 numbers a sample.
2. Take any reals y₁, y₂, clip them to c in [−1, 1], and let o = |y − c|. Since |x| ≤ 1, c₁c₂ ≤ x₁x₂ + |c₁ − x₁| + |c₂ − x₂|. Also y₁y₂ ≤ c₁c₂ + o₁ + o₂ + (o₁² + o₂²)/2, and |c − x| + o = |y − x|.
   With y = z + σ for any σ, **z₁z₂ ≤ x₁x₂ + a₁ + a₂**, where a = |z + σ − x| + o²/2 − σz.
3. For any u, d₁d₂ = (d₁² + d₂² − (d₁ − d₂)²)/2, and (d₁ − d₂)² ≤ 2(d₁ − u)² + 2(d₂ − u)². So **d₁d₂ ≥ b₁ + b₂**, where b = d²/2 − (d − u)².
4. A pair that reaches t > 0 therefore has **P ≥ v₁·h₂ + h₁·v₂ − Σ(a₁ − t·b₁) − Σ(a₂ − t·b₂)**. ∎

u is the deviation at the marker's mean. σ is zero but at rare alleles, where it makes the margin of an entry that does not count nearly vanish. Its gain was not measured by itself.

**Rounding.** Let L ≥ 1 bound a sample's |m| by the sizes of its terms, and let there be M markers. With 200 components f errs by under 1.3 · 10⁻⁵·L, and a moves by at most 1 + o + |σ| times that. No term of h or of the margins
is rounded more than 50 times, which adds under 10⁻⁵·L·M. Each sample's margin is widened by (2⁻¹⁴·L + 2⁻³⁰·L²)·(M + |margin|), which covers those, the float64 products and the last division. The screen takes t as at most 1.

The second screen multiplies the residuals in float32, where no term is rounded over 12,288 times, and keeps step 3. It runs where over a thirtieth of a tile has passed the first.

## What the first screen leaves

The share of all pairs among 1,024 people of three ancestries and their mixtures. 0.008% are relatives.

| markers, missing | t = 0.0442 | 0.025, which is `--sparse 0.05` | 0.015 |
| --- | --- | --- | --- |
| 60,000, 1% | 0.008% | 0.009% | 1.7% |
| 20,000, 1% | 0.008% | 0.02% | 5.4% |
| 60,000, 3% | 0.008% | 21% | 86% |
| 60,000, 5% | 19% | 97% | 99.9% |

The plan had been to bound the entries that do not count by Cauchy-Schwarz. On paper that leaves 0.03 for the rare alleles alone. Bounding by |x| ≤ 1 is far tighter, because those entries are few.

## The same bits

f is a float32 sum in a fixed order, without fused operations. r and d are multiples of 2⁻¹⁹, so 8,192 products add up exactly in float64 in *any* order. That lets a crowded tile use BLAS, and lets maker and checker
write their loops differently. The screens need not agree, since only pairs that reach the minimum are stored.

## The error

With k components, f is within δ = 2⁻¹⁹ · (36 + k) / 32 · (1 + Σ|PC|) of float64's. For common variants that bounds a kinship's error by about δ · (1.5 + 4 · kinship), or 10⁻⁵ with two components.
A marker whose f is within δ of a limit may count or not. `verify` works out that bound for each pair, and computes the regression and every pair again from the `.pcs` file and your genotypes.

Without a minimum that strangers stay under, the pairs take 40 times as long. If the share of missing calls nears the minimum, they take 12 times as long.

## Where the model lives

It is the job's second cohort in the ledger, so it is private, counted, pinned and backed up like one. In the plan it is `model`, and `b` is `a`. At first only the manifest knew of that difference, and
a cohort whose IDs lie in blocks could not be saved. The ledger's own query now gives the table its columns. Tiles on the diagonal repeat their samples' components, so a result can be fetched, shared and verified without the model.

The client runs the three jobs in turn. One job that chains them would spare HTTP users an upload, and would survive the client, but needs jobs that wait for jobs. Running the command again reuses the finished ones.

## Until the answer is saved

| | seconds | aim |
| --- | --- | --- |
| 200,000 x 60,000 on 600 one-core workers, healthy, one run | 41 to upload, and then 45: KING 14.7, components 10.4, pairs 15.5 | 120: met. The worst error in a sample of pairs was 5.6 · 10⁻⁷ |
| 20,000 x 60,000 on 32 cores with AVX2, file to file, with given components, one run | 10.5, of which 4.7 until the last job is accepted. With no options 14.1. sgkit 0.10: 109 | 20 times: **missed** (10.4). They agree to 5 · 10⁻⁷ |
| 3,000 on six busy cores, one run | 4.1; sgkit 24.7 | 6 times |

sgkit computed only the upper blocks, in chunks of 4,000 by 4,000. With 5,000 by 2,000 the round had not ended after 190 s, and with 7,500 by 2,500 sgkit died, probably for memory. Better chunks may exist.
Our pair job alone is over a twentieth of sgkit's time, so the aim needs a faster plain product on AVX2, as well as a regression that overlaps the upload.

## Where one machine's time goes

Three later runs of that case took 12.1, 9.3 and 9.2 s. The median is 11.8 times the speed of sgkit's one run above. KING on the same file took 5.1, 4.5 and 4.4 s, and is the floor, since it has the same upload and product.

| stage | seconds | KING | why |
| --- | --- | --- | --- |
| start and upload | 1.7 | 1.7 | |
| read and match the components and the training list, and upload them | 0.8 | | |
| the regression | 1.55 | | 1.2 s pass before its first step is checked, for shares and sketches |
| fetch the model and upload it | 0.35 | | |
| the pairs | 4.65 | 2.65 | 80 core-seconds against 51 |
| writing | 0.2 | 0.15 | |

Every worker profiles every band, as a maker and again as a checker. At 0.12 s for 1,024 samples that would be 29 core-seconds, which is the whole difference. So twenty times sgkit, or 5.5 s, needs both
profiles that are made once and shared, and a regression during the upload. Neither is built.

## Awkward cohorts

A testing model ran `qc`, `pca`, `project`, PC-Relate, both sparse formats and `verify` on ten cohorts: 1, 2 and 5 people, one marker, mostly and only monomorphic markers, one population, 45% missing, duplicates, and clones.
One thing was wrong. A sparse matrix had `nan` for a sample without calls, and entries of up to 3.7 beside one with two calls, without a word. It now names such samples.
Neither Debian nor conda-forge has GCTA or SAIGE, so they have still not read our files.

## Each change by itself

- **Pricing crowded jobs.** The planner took them for one product, so six of ten tiles were called late and repeated. All pairs of 2,000 people on six workers went from 15.3 to 8.5 s.
- **Explicit vectors for a profile's inner products.** The compiler had added their lanes one by one. With ten components a band went from 211 to 117 ms for the maker, and from 252 to 125 for the checker.
- **The second screen** takes 28% of the time of all sums. A tile in which all pairs are truly related pays for both.

**The floor** is the plain product. A band's profile takes 70 to 100 ms with two components, for the maker and again for the checker. Its square roots alone would take about 30.
