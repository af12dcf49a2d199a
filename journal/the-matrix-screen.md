# Screening the sparse relationship matrix

**The problem.** A tile of the standardised matrix takes 15 to 20 times as long as a raw one, since every marker has 32-bit terms of its own. `grm --sparse` then throws nearly all entries away.

| option | outcome |
| --- | --- |
| A faster exact sum: tables for several markers, VNNI on four digits, or four weighted one-bit passes | Not built. We reckoned each at twice as fast or less. So the dense matrix is as it was. |
| Screen by terms of 16 or 8 bits | Not built: twice, or about 3.3 times with VNNI. |
| One raw product for each class of weights, added in numpy | Not built. Each class would cost 1.6 ms for its output, and there are 38 to 74. |
| **Sort the markers by a coarse weight, and let the one-bit kernel weigh each slab's counters** | Chosen. |

## No entry is lost

A marker's weight W is 16 divided by its variance, rounded to five significant bits, and at most 2¹⁴. Let T be a marker's rounded terms, in units of 2⁻²³, and let a pair have N > 0 markers that count. Its entry is ΣT / N, rounded to 2⁻²⁸. That moves it by less than one unit,
so if it reaches the cutoff *c*, then Σ(T − bar) ≥ 0 for bar = ⌊2²³c⌋ − 1. A pair with N = 0 has no number, and is not kept. The diagonal is always recounted.

For each marker and each of the 16 pairs of codes, let E[a, b] = T[a, b] − bar − 2¹⁹·W·(a − 1)(b − 1). It is 0 if a call is missing or the marker does not count. E is symmetric.
Take the four codes in any order, and let u[a] be the largest of ⌈E[a, a] / 2⌉ and of E[a, b] − u[b] for the earlier b. Then E[a, b] ≤ u[a] + u[b] for all 16. Summed over the markers,

    Σ(T − bar) ≤ 2¹⁹·P + Σu[a] + Σu[b],      where P = Σ W·(a − 1)(b − 1).

All of these are integers, and P is coded and checked. So a pair whose right side is negative is not kept, whatever W is. ∎

The others' ΣT and N are added up exactly, so their entries have the full products' bits. The maker does this in `analyses/grm_screen.py`, and the checker again in `check/matrix.py`.

The commonest code goes first, which makes the bound tight for most pairs. We reckon that it is loose by about 0.013 for the weights, and by 0.012 for each 1% of missing calls.
So a cutoff of 0.05 at 60,000 markers is screened up to about 2% missing. `pays` works this out from each job's counts. It does not see ancestry: a tile with too many survivors
gets the full products as well, and then takes about a sixth longer than it did.

## What it gains

Median CPU milliseconds for one tile of 1,024² x 60,000 at a cutoff of 0.05, with nothing kept from other tiles, by `benchmarks/tiles.py` on a busy Zen 5. All answers had the same bytes.

| | AVX-512: 9484253 | now | AVX2: 9484253 | now |
| --- | --- | --- | --- | --- |
| common | 696 | 149 | 1,044 | 306 |
| common, 1% missing | 728 | 131 | 939 | 339 |
| rare | 544 | 145 | 625 | 192 |

Through the service, 6,000 people on six one-core workers took 2.5 to 3.0 s until read, against 4.5 to 5.3, with the same bytes. Products took 3.5 CPU seconds against 15.3, and checks 1.5 against 1.0.

The first version summed each sample's margins one marker at a time, which took 76 ms of a tile's 225. The kernel of terms took 59, and tables by packed byte take 19.
Of the rest, the product takes 65 to 85, reordering 10 to 15, and the job's table 20 to 35. A worker keeps that table, and each band's margins, for its other tiles.
