# Screening by a sample of the markers

**The problem.** Even with [one product as its screen](screening-kinship.md), `kinship --min` multiplied every marker of every pair, to keep about one pair in a million.
That product was nine tenths of a large job's measured CPU, and the kernel has no factor of 1.5 left in it. So only less arithmetic could help.

No fixed choice of markers can do it. A pair may agree at all that were skipped, so 91% of the heterozygosity must be read at the third degree. A random choice can, with a bound.
[The check of this screen](checking-the-sampled-screen.md) has its own entry, with a second reading of the proof.

## The bound

An analysis states a score S and an excess g for each pair of codes, such that a kept pair has Σg ≥ T over all markers.

- For KING, S is 1 for two heterozygotes and −2 for opposite homozygotes, and the distance is D = h₁ + h₂ − 2ΣS. A kept pair has D ≤ (2 − 4t)·min(h) ≤ (1 − 2t)(h₁ + h₂).
  So g = S − t·(het(a)·called(b) + called(a)·het(b)) and T = 0, whatever is missing. Here t is at most ½, and is lowered by 2⁻⁴⁰ for the kinship's rounding.
- For `--above`, S = g = a·b, and T is the least entry.

Before the draw, fix λ > 0 and μ ≥ 0. Give each marker a chance q, a weight w, and numbers v and u for its four codes, such that for all 16 pairs of codes

    ln(1 − q + q·exp(−λ(w·S[a, b] + v[a] + v[b]))) + μ·g[a, b] ≤ λ(u[a] + u[b]).

Draw each marker by itself. Let P = Σ w·S over the drawn markers, and let each sample have B = Σ u over all markers + Σ v over the drawn ones.
Fix the genotypes, and let X = exp(−λ(P + B₁ + B₂)). The draws are independent, so the mean of X is a product over the markers, and by the inequalities it is at most exp(−μΣg) ≤ exp(−μT).
A pair is discarded only if X ≥ 2⁹⁰·exp(−μT). By Markov's inequality, that happens to a kept pair with a probability of at most 2⁻⁹⁰. ∎

Ninety bits cost a fifth more markers than seventy. With them, a whole tile of 2²⁰ pairs has the bound of Freivalds' test.

## Choices

| question | options | choice |
| --- | --- | --- |
| Where do the markers' classes come from? | Counting the whole cohort reads it twice more before the job is accepted. Classes in the plan add over 100 KB to every read of it. An object in the store needs a second way for when it is lost. | Each worker counts the same 512 rows, in 16 ms. Any classes are sound, and the shares came out as in a prototype that counted everybody. The plan has only 48 lines. |
| Who runs the pilot? | The coordinator has no genotypes, and one core for all jobs. A first phase of the job would change a durable plan. | One worker, before the job is planned. If it fails or is late, `auto` uses all markers. |
| What is the draw? | A list of markers would have to be trusted. | A BLAKE3 stream of three seeds and both cohorts' digests. The seeds come from two machines' workers and the coordinator, after the table. Other samples have other digests, so they cannot meet the same draw. |
| What does a crowded tile do? | Going straight to all five products takes twice as long as the full screen. | It adds the full screen's product, and the others only if it is crowded under that too. |
| How is parity weighted? | The kernel could weigh runs of mixed blocks, but only for small codes. | One ordinary reply for each of the three weights, which serves every code. Parity is only the last wave. |
| May `--screen full` reuse a sampled result? | The bytes are the same but for a chance of 2⁻⁹⁰. | No, nor adopt its tiles, since that user asked for no such chance. A plan that adopts sampled tiles says so in its provenance. |

## What the pilot finds

It starts at the rate that ideal strangers need, and raises it until product and recounts are cheapest. These are its shares of the markers. In brackets are the surviving pairs per million in five fresh draws,
on a larger set of pairs that also has a few true relatives. The simulated cohorts have 175,000 markers.

| cohort | 0.0442 | 0.0884 | 0.177 | the pilot's CPU |
| --- | --- | --- | --- | --- |
| common variants, 1% missing | 26% (50–87) | 7.4% (19–33) | 2.1% (0–2) | 0.16–0.22 s |
| an array's spectrum | 28% (89–177) | 9.2% (37–68) | 2.9% (0–2) | 0.14–0.17 s |
| mostly rare, batches lacking 1% to 5% | 37% (502–669) | 16% (192–302) | 5.3% (86–101) | 0.17–0.22 s |
| three ancestries, strong linkage | 48% (517–558) | 13% (55–210) | 3.2% (2–21) | 0.49–0.57 s |
| 379 real people, 54,051 markers (the pilot's own pairs) | 72% (1,253–1,365) | 29% (362–473) | 7.1% (195–501) | 0.10 s |

For `--above` on common variants, let a threshold lie some share of the way from a stranger's entry to a sample's own. At 9%, 18% and 35% of the way, the pilot draws 32%, 8% and 2% of the markers.
At 3% it finds no gain, and the job has then waited 0.2 s for nothing. So a pilot runs only if the job could gain 1.2 s.

## What it gains

For 1,024 rows of 175,000 common markers on a busy Zen 5, a tile's product takes 32 to 41 ms at the third degree, where all markers take 167. Once for each band, the gather takes 9 ms and the margins 24.

From a bed to the .kin0, with 50,000 people and six workers on 32 cores with AVX2, three runs in turn. Both ways gave the same bytes, and the benchmark recounted every answer.
That machine's host was busy: its cores waited for 39 to 229 s in a run. The workers' threads had not yet been reworked.

| | seconds | of those, the job | CPU seconds of the products | of the checks |
| --- | --- | --- | --- | --- |
| `--screen full`, 0.0442 | 60.8, 62.1, 42.7 | 52.5, 54.2, 35.1 | 860, 849, 815 | 85, 80, 55 |
| `auto`, 0.0442 | 39.7, 41.2, 46.3 | 31.0, 31.4, 38.5 | 313, 302, 359 | 51, 41, 37 |
| `auto`, 0.0884 | 32.9, 38.9, 33.5 | 21.0, 28.4, 25.3 | 136, 128, 137 | 51, 41, 31 |
| `auto`, 0.0442, three ancestries (two runs hit our time limit) | 45.3 | 34.8 | 427 | 111 |

So the tasks' CPU fell 2.2 to 2.7 times at the third degree, and about 5 times at the second. The wait fell far less, and in the third round it rose. The tasks kept only 6 to 12 cores busy.

We ran the rest after the workers' threads had been reworked, on a Zen 5 whose load was 50 to 70, so only the CPU says much. These are all of the workers' CPU seconds for 30,000 stored people. Each answer had the full screen's bytes.

| | `--screen full` | `auto` |
| --- | --- | --- |
| 0.0442 | 126, 100, 116 | 47, 53, 52 |
| 0.0884 | not run; it does the same product | 44, 33, 37 |
| `--above`, 18% of the way to a sample's own entry | 116 | 32 |
| a lookup of 94 people | 4 to 11 | the same plan; 13 if `sampled` is forced |
| a lookup of 2,000 | 21, 22 | the same plan; 17 if forced, which took longer |

At this size the work for each band is a large part. One job on 100,000 people at 0.0442 took 495 CPU seconds in its tasks, which is 15 s of 32 cores. Its wait of 62 s was on the loaded machine.
The aims were a quarter of 110 to 130 s there, a sixth at 0.0884, and 2.5 times with three ancestries. **No run has shown them.** The screen by itself cannot gain four times, since it draws 26% of the markers.

**Tasks that met new bands were taken for late.** The scheduler learns the usual time of a task, and one that first gathers two bands takes two to five times as long. Its substitute then has to gather them too.
We gave a sampled job's tasks that time as slack, and took it out again. [It came back with a limit](the-idle-cores-of-a-sampled-job.md). Of 210 tiles at 0.0442, five jobs repeated 18 to 46 before and 0 to 13 after. Of 136 at 0.0884 they repeated 36 to 56, and then 13 to 39.
The two sets ran one after the other, the second under more load, and their CPU and waits did not differ clearly. The price was that a straggler was noticed about 0.3 s later, and the slack grows with the markers, to 36 s at 8 million.
In the timed model, three hung workers of six then stalled a job for 33 s instead of 1. A gain that could not be measured is not worth that.

## What failed, and what is left

- **One faulty worker could fail a job.** A testing model found that the pilot's table went into the plan unproved. The checkers would refuse a spoilt one, so no pair was at risk, but they could only fail the job.
  The coordinator now proves the table with the checkers' code before it plans, in 7 ms. `auto` then uses all markers, and with `sampled` the client submits again.
- **Pieces that fit the L2 cache.** We gathered 16,384 markers at a time, guessing that the kernel's transposed copy should stay in the cache. Pieces of 65,792 were quicker, 32 ms a band against 37, since each piece costs Python time for every chunk.
- **Outlying samples have no bands of their own.** A tile's samples fix its stored bytes, which appends and repairs rely on. So an outlier's pairs simply survive, and are counted from their rows.
  We guessed that a few rows against all would be several times quicker than scattered pairs, since they stay in the cache. They take 2.4 to 3.0 µs a pair against 4.6, so the count is bound by its arithmetic.
  Each outlier in a thousand therefore adds about 15 ms to a tile's 45. By the cost model, `auto` takes the full screen from about one in two hundred. Two thin products for each tile would cost about 30 ms whatever the number, and were not built.
- **The margins** are 9% of the workers' CPU for 30,000 people at 0.0884, and their share falls as cohorts grow. A vector loop needs terms of fewer bits, and was not written.
- **Three ancestries need half of the markers.** Linkage scatters those strangers' kinship by 0.0075, against 0.0022, so the nearest of them are close to the threshold. The product alone can then gain 2.1 times.
- **PC-Relate is not sampled.** A model says that it would draw 30% of the markers, and that each sample's profile would then rule its time. Its first step, a KING job, is sampled like any other.
