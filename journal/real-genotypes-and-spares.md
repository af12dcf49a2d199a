# Real genotypes, and what a spare costs

**The problems.** [The list kernel](multiplying-genotypes.md) was tuned on data that counted only minor alleles. Real cohorts count
either, and it fell back on the dense form at half the rate. And a spare of the default code made four raw products, so it ended too
late to protect anything.

Figures are G multiply-adds a second on one core of a busy AMD EPYC with AVX-512, at 60,000 markers, with unpacking and encoding. AVX2 is the
same core held to it. *Rare* and *common* are the two kinds of data in `benchmarks/cohorts.py`. Rates moved by a tenth or more between runs, so trust the ratios.

## Raw products

| 1,024 x 1,024, best of seven | rare | common |
| --- | --- | --- |
| before (1,783 on the old data) | 879 | 708 |
| markers turned | 1,713 | 792 |
| and centred | 1,694 | 958 |
| the same with AVX2 | 896 | 562 |

**Turning.** In each slab 32 rows vote, and a marker whose mean is above 1 becomes 2 − u on both sides. Then uu′ = tt′ + (u − t) + (u′ − t′) at every
marker, turned or not, so the correction is one number for each row and one for each column. It works on the recoded values, so missing calls and the kinship codings
need no cases of their own. We did not build turning at upload: two cohorts would have to agree on it, and the stored bytes and the check would change.

**Centring.** Where most samples are carriers, |u − 1| is smaller than u. That needs a second list, of vectors to take away, which the spares needed
anyway. Tried in every slab, it gave these ratios to turning alone:

| | 512² | 1,024² | 2,048² |
| --- | --- | --- | --- |
| common; with AVX2 | 1.10; 1.06 | 1.19; 1.17 | 1.24; 1.18 |
| rare; with AVX2 | 0.96; 0.91 | 1.02; 0.96 | 1.13; 1.09 |

So a slab is centred only if the entries saved, times the tables that will use the lists, outweigh making the second list. The last column also had
wider parts (1,024 lists by 2,048 columns, not the reverse), so that lists were made once. We kept that too.

**A wrong guess.** We expected common variants to be bound by the L2 cache, and so centring to gain little. But slabs of 512, 768, 1,024, 2,048 and 3,584 markers
gave 784, 854, 826, 726 and 780 on common data, and 1,336, 1,541, 1,572, 1,591 and 1,589 on rare, in one run each. A table that fits L1 is hardly faster, so on this
CPU the length of the lists is what counts. The slab stays at 2,048.

## Spares

| way | why, or why not |
| --- | --- |
| four raw products, as before | 3.8 to 4.3 times a raw product |
| shares as bytes (`SMALL`) | 430 on any data, which is near what VNNI can do, but is four times a raw product of rare variants. Kept for every other spare |
| lists of A₀ + A₁, not built | twice the entries and tables of three bits: three times, by counting |
| four products in a word, not built | a difference takes five values, and two of them no longer fit 16 bits |
| **lists of A₀ − A₁ (`DIFFERENCES`)** | two samples mostly agree, so by counting the lists are only 1.26 times as long as one block's on rare data, and they need no turning. Three bits take 1.5 tables |

We chose [the code's points](the-table-of-grid-codes.md) so that both default spares have that shape. To take a vector away, the kernel complements
its four lowest counters, adds the vector, and complements them back. So there is no second table and no second set of counters.

A spare's time as a multiple of the new raw product's, from `python -m benchmarks.kernel spare`, medians of five turns:

| spares | block | AVX-512, rare | common | AVX2, rare | common |
| --- | --- | --- | --- | --- | --- |
| 2 x 2, first and second | 256² | 2.34, 2.36 | 1.69, 1.71 | 1.94, 2.01 | 1.81, 1.63 |
| | 512² | 1.94, 1.94 | 1.80, 1.81 | 1.95, 1.93 | 1.78, 1.79 |
| | 1,024² | 1.97, 2.00 | 1.85, 1.85 | 1.92, 1.93 | 1.89, 1.95 |
| | 2,048² | 2.01, 2.01 | 1.91, 1.88 | 1.92, 2.00 | 1.85, 1.83 |
| 1 x 2, first and second | 1,024² | 1.32, 2.11 | 1.25, 2.07 | 1.33, 2.02 | 1.27, 2.04 |
| 2 x 2, third | 1,024² | 3.8 | 2.1 | 3.8 | 2.6 |
| 3 x 3, first | 1,024² | 3.9 | 2.2 | 4.4 | 2.8 |
| 4 x 4, first | 1,024² | 3.8 | 2.2 | 4.5 | 2.9 |
| 4 x 4 and 4 x 5, fourth | 1,024² | 3.9, 4.0 | 2.2, 2.2 | 17, 21 | 16, 21 |

AVX2 sums byte products in 16 bits, which the heaviest weights fill in a step. Those spares still go block by block there.

## AMX is not shipped

*[It is now](parity-on-the-matrix-unit.md).*

An earlier prototype tripled the rate on common variants on a Xeon with AMX. This machine and the six others that we tried were AMD EPYCs without it. The lines and
panels of `SMALL` are already laid out as AMX wants them, and a path of about 100 lines gave exact products with the instructions emulated in C. But it has never
run on the hardware, so it is neither proven nor priced, and we left it out.

## Tests

The start-up test now names each form instead of hoping that its data leads there, and a test sees that it reaches all seven with long rows. It takes 0.09 s, up from
0.06. It found each of the 34 kernel bugs of `tests/check/mutants.py` on both paths. The kernel's tests also pass under the address and signed-overflow sanitizers, which found one
addition of 64-bit vectors that could overflow, though it gave right answers.

numpy's OpenBLAS takes this CPU for a Haswell and so uses only AVX2, at 56 G a second. Ratios to numpy that are measured here flatter us.
