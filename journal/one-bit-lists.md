# Lists of single bits

**The problem.** The kernel was half of a large job's CPU. Its tables held two bits of 256 samples in a vector. A prototype showed that three one-bit
products, each listed from its sparser side, need no more entries and serve 512. It ran only on AVX-512 with VBMI, and kept all lists of a slab in static memory.

`c/bits/bits.h` explains what was built. Unless stated, figures are G multiply-adds a second for 1,024² x 60,000 common variants on one Zen 5 thread: the best of 12 to 20 runs, in turn
with the others in its row. The machine was busy and its cores have two threads, so rows differ by a tenth, and only a row's own ratio counts.

| step | before | after | two-bit lists | prototype | kept |
| --- | --- | --- | --- | --- | --- |
| entries of 1,024 samples, and each list made just before its one use | | 1,284 | 770 | 1,650 | yes |
| three rows listed together, with a list for each subset | 1,284 | 1,479 | 770 | 1,650 | yes |
| offsets that an address can scale, and prefetches spread over the loop | 1,437 | 1,614 | 783 | 1,622 | yes |
| planes made once for each slab, instead of reading each row three times | 1,642 | 1,738 | 865 | 1,879 | yes |
| 16 entries in a step (on AVX2 it loses: 755 to 660) | 1,738 | 1,809 | 865 | 1,879 | AVX-512 |
| scratch space kept, in huge pages | 1,697 | 1,804 | 823 | 1,804 | yes |
| on AVX2, adders of 4.5 instructions instead of 5 | 654 | 748 | 412 | | yes |
| lists in lockstep, to share L1 lines ([code](../experiments/lockstep_lists)); on AVX2 755 to 588 | 1,809 | 1,828 | 865 | 1,879 | no |
| two rows together for the twos as well | 1,804 | 1,698 | 823 | 1,804 | no |
| slabs of 2,560 markers instead of 3,584; non-temporal prefetches | 1,804 | 1,647; 1,690 | 823 | 1,804 | no |

**So it equals the prototype on AVX-512, and does not pass it.** At 512² it is an eighth slower. It does run on AVX2 and on many threads, in about 10 MiB a call.

By `benchmarks/tiles.py`, beside 9484253, a tile of 1,024² is 2.06 times as fast on common variants and 1.79 on rare ones. With AVX2 on the same CPU it is 1.78 and 1.55.

**Wrong guesses.** We expected 2,450. Reading a packed row again looked free, and took a tenth of the time, since each piece lies on another page. An aligned block from
`posix_memalign` was mapped anew for each call, and its page faults took a seventh. Groups and lockstep each gain about 15%, but both save the same fetches.

**The roofline.** With groups of three, an entry and marker cost 0.43 fetched vectors for 512 samples. Random lines come from L2 every 1.3 to 1.5 cycles here, which allows about 3,000, and the innermost loop runs at that rate.
It is 55 to 60% of the time. Counters take 17%, lists 12%, planes and tables 10%, and the output 2%. The 5,590 of an L1-fed loop is three times away: an L1 holds 256 entries, and then a list's counter costs as much as its entries.

## What stays with the two-bit lists

Milliseconds on AVX-512, two-bit / one-bit. "One-sided" lists all three terms from the short side, and was dropped.

| shape | common | rare |
| --- | --- | --- |
| 32 x 2,048, one-sided | 8.4 / 9.1 | 6.4 / 7.7 |
| 104 x 2,048, one-sided | 19.4 / 15.5 | 12.0 / 11.5 |
| 200 x 2,048 | 31.7 / 23.7 | 19.9 / 19.2 |
| 128² | 2.0 / 3.6 | 2.4 / 2.4 |
| 256² | 7.2 / 6.6 | 4.7 / 4.7 |
| 512² | 23.2 / 11.9 | 12.7 / 8.7 |
| 768² | 52.4 / 27.9 | 27.7 / 18.6 |
| a spare's 1,024² | 156 / 127 | 98 / 85 |
| the same on AVX2 | 293 / 333 | 174 / 222 |

`bits.Cycles` was fitted roughly to the squares, and each call takes the cheaper form.

**A spare gains little or nothing.** Its shares have two blocks each, so even the best decomposition that we found has 2.6 times a raw tile's entries, and ours 3.6. Parity now takes
about four raw tiles' time, where it took two. A simulated job of 2,000 x 200,000 on 600 workers of 8 cores went from 0.188 to 0.138 s, but with a stalled worker from 0.200 to 0.212.

**The cost model** keeps its unit, the two-bit rate on rare variants, in which all its other constants are stated. `Plan.discount` is what a shape gains. The planner compares plans with it, and parity is
called late only in proportion. Forecasts and the scheduler's simulator go without it: it would make them true for rare variants, and too short for common ones. So the simulator still has parity at two tiles' time.

**KING.** The coding `KING` gives HETHET − 2·IBS0 with missing calls, by the same three terms. [The kinship screen](screening-kinship.md) uses the centred product, which costs the same, since that is also the first of the full products.
