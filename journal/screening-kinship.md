# Screening kinship by one product

Kinship took five coded and checked products, or two if no call was missing, although a job with a minimum keeps about one pair in 50,000.
Now one product rules out nearly all pairs, and the rest are counted from their two rows.

## The bound, and why it loses no pair

Take two samples, over the markers that both have called. Let D = Σ (a − b)², and let h be the lesser of their numbers of heterozygous calls there.
Their kinship is (2h − D) / 4h. Over all markers, let sample i have Hᵢ heterozygous and Mᵢ missing calls.

Code a genotype g as c(g) = g − 1 and a missing call as 0. If no call is missing, c(g) = g serves too. Let P = Σ c(a)·c(b), which is the first of the five
products, and let Nᵢ = Σ c² over all of sample i.

1. Since a − b = c(a) − c(b), D = n₁ + n₂ − 2P, where nᵢ is Σ c² over the shared markers only.
2. n₁ lacks only the terms at sample 2's missing calls, and each is at most 1. So **D ≥ L = (N₁ − M₂) + (N₂ − M₁) − 2P.** With no missing call, D = L.
3. A pair is kept if its kinship, rounded once, is not below the minimum t. If h > 0, the true quotient is then at least t − 2⁻⁵⁴, so D ≤ (2 − 4t)·h + 2⁻²³, as h < 2²⁹.
   If h = 0, the pair is kept only if D = 0, which gives NaN.
4. In both cases **D ≤ max(0, 2 − 4t) · min(H₁, H₂) + 2⁻²³**, because h ≤ min(H₁, H₂).

So L is at most that for every pair that is kept. L is an integer. The maker compares it with the floor of the float product, plus 1. The checker uses integers,
with 2 − 4t rounded up by at least 2⁻²⁰. Each first makes a cheaper pass with a bound that is weaker still. The survivors get their exact counts, and the
comparison that always decided. So a tile has the same bits as from five products, and whether a plan screens does not matter for reuse. Stored plans list all their products, and run as before.

## Which product

The plan was to code S = HETHET − 2·IBS0. As a form in the two genotypes, S has rank three, so it is no product of two codings: the kernel, the spares' sums and Freivalds' sketches would each need a new
kind of operand, and three times the sketches. But S = P − NSNP + h₁ + h₂. So P is S up to margins that are known when no call is missing, and bounded otherwise. P was chosen, and S was not built.

The price is a weaker bound. My guess was that it adds half the share of missing calls to a stranger's kinship. It adds the whole share: I had forgotten that H exceeds h as well.
At 0.0442 and 60,000 markers, no stranger in a million survives with 1% missing, and 98% do with 5%, where the prototype's S still worked. The bound is attained if all of one sample's missing calls fall on the other's homozygous ones, so
these counts allow no better one. A plan therefore screens if t > 2/√markers + the share missing, which is up to 3.6% there. S would be worth building if cohorts beyond that turn out to be common.

## No one machine can drop a pair

P is coded, and passes Freivalds' test. The samples' counts come from two pieces of code on each machine. The checker then screens and recounts in `check/`, from chunks that it has held against their hashes,
and must come to the maker's bytes. An auditor runs both ways, and fails the job if they differ, since that is a bug and nobody's fault. Only the last comparison with the minimum is shared code, as it was.

## When too many survive

The planner cannot know that a herd is all related, or that lines are inbred. So each tile decides. If over 1/64 of its pairs survive, its maker computes the other products and sends them along, and the checker tests all five.

| option | |
| --- | --- |
| always recount | A pair of 60,000 markers takes 0.9 to 1.1 µs with AVX-512, and 3.1 to 3.3 with AVX2, on each of two machines. The other four products take 0.035 µs a pair with the one-bit kernel. |
| plan the job again | It changes a durable plan, and one crowded corner would slow the whole table. |
| maker and checker both compute the other products | Twice the work, half of it on the two spares that check for four. |
| **the maker adds them** | Chosen. They are not coded, so whoever decodes such a tile computes them itself. |

## What it gains

By itself, with the earlier kernel, at 0.0442 with 1.2% missing and 60,000 common markers. Six workers on eight pinned cores of a busy Zen 5 machine, warm, two runs each. Both versions gave the same bytes.

| | seconds until read: 9484253 | screened | workers' CPU seconds: 9484253 | screened |
| --- | --- | --- | --- | --- |
| 12,000 people, 1,800 pairs | 5.8, 6.0 | 2.5, 2.6 | 33.1, 33.5 | 13.5, 14.7 |
| 20 against those | 0.54, 0.54 | 0.35, 0.36 | 2.3, 2.8 | 1.3, 1.4 |
| 3,000 people at 0.06, 72% of the pairs kept | 3.6, 3.8 | 2.0, 2.6 | 8.0, 8.1 | 6.5, 8.2 |

In a tile of 1,024², the maker's screen takes 0.6 ms and the checker's 0.4, both in numpy. The first product took 82 ms, and all five 175.
With the one-bit kernel they take 46 and 83, so the screen then gains 1.8 times, and both together 3.7. The aim was 4.5.

With that kernel and segments too, the 12,000 took 8.6 and 8.9 CPU seconds of the workers, against 32.0 and 33.5. They were read after 2.4 s against 5.7 and 6.2, but the machine's load was about 40 on 32 cores.
The crowded job took less CPU (5.5 and 5.8 against 6.2 and 6.6) but longer (2.4 and 2.7 s against 2.1 and 2.2). Its tiles are sized for one product, and six of its ten were taken for late and repeated.
