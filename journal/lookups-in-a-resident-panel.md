# Lookups in a resident panel

## The problem

The aims were one person against a million in 1 s, and 1,000 in 3 s, on 600 one-core workers. A million at 175,000 markers is 44 GB: a worker reads its part in 25 ms, and fetches it in over 10 s.
So all depends on the panel staying where it is, and on passing over it once. Neither held.

- `--align` made a copy of the panel for each file.
- The planner cut the panel by what was looked up. One person got 64 groups of four workers, 30 people 48 groups of six, and 200 people 64 of six. Each moved the panel.
- The check sketched the panel, and both ends counted each sample's genotypes twice. These passes ran at 2.3, 3.5 and 5.4 GB/s, and the product at 3.5.
- We had not expected the largest part: the client took 11 s to align one person's markers.

Unless stated, figures are CPU time on one core of a very busy Xeon, with AMX turned off. It reads 9 GB/s.

## The small side carries the alignment

A pair is compared over the markers called in both. So a person who has no call at the markers that were left out gives the same counts with the whole panel as with a filtered one. KING does not care
which allele is counted, so the person takes the panel's. A table does care, and gets a [view](views.md) if the panel is B and must be swapped. So does `--keep` on the panel.

The price is that nobody hashes the panel at the compared markers, so `verify` cannot. And the missing calls loosen the screen, by a quarter of their share. At the third degree it holds until about
13% are left out. Beyond that a tile takes five products.

| a tile of 1,536 x 512 x 175,000, ms | product | check | parity |
| --- | --- | --- | --- |
| 10% left out, screened | 287 | 68 | 688 |
| 13%, screened | 431 | 321 | 635 |
| 20%, five products | 556 | 107 | 1,842 |

Counting the panel under the newcomers' mask would keep the screen tight, but makes the checker pass over the panel again. It was not built.

## The panel alone decides the cut

A lookup always has the 2 x 2 code, a group for each 64 MB as far as the pool goes, and blocks of one length. For one person two of a group's four grid workers then have nothing to multiply.
A 2 x 1 code would spare their messages, but would give the panel to other workers.

## The panel's sketches outlive the job

Freivalds' test needs weights that the maker does not know. It does not need new ones. A right tile passes whatever they are, so until the first wrong tile nothing has depended on them, and that tile
passes with probability under 2⁻⁷⁰. They are then forgotten. Within a job we had relied on this already. So a checker now reads only the rows of the pairs that survive the screen.

## Each change by itself

| | before | after | floor |
| --- | --- | --- | --- |
| one person by 1,536 x 175,000, five products: in one pass, by counting each pair's genotypes | 131 ms | 21 | 7.5, a read |
| its parity | 360 | 37 | 15 |
| its check: the panel's sketches and counts are kept | 267 | 52 | |
| and the sketches are multiplied in C | 52 | 37 | |
| aligning 175,000 markers for one person: once, with each spelling of alleles judged once | 10 s | 0.56 | |
| listing a stored panel's markers without the collector | 0.45 s | 0.09 | |
| 1,000 by 3,552 markers, a tile of 4,096 x 512 with its check: the sketches and counts are kept | 52 ms | 43 | 18 to 24, the kernel |

By itself the count takes 10 ms for one row, and 63 for eight. It wins below 2.5 rows a product. Without a vector popcount it takes 29 ms a row, and wins only for KING's five products.

## Beside 9484253

`benchmarks/until_read.py aligned register`, alternately, three times each, with six workers on 32 idle AVX2 cores. The panel is 20,000 x 60,000, and each file lacks another tenth of its markers.

| seconds, least to most | 9484253 | new |
| --- | --- | --- |
| the command for one person, first after the upload | 7.5 to 8.4 | 1.7 to 1.9 |
| for the next ones | 7.5 to 8.3 | 1.1 to 1.5 |
| their CPU in the cluster | 41 to 48 | 1.7 to 2.8 |
| MB that each stores | 271 | 0.016 |
| the command for 1,000 | 8.4 to 9.2 | 2.2 to 2.6 |
| 1,000 against 300,000 x 3,552, until read | 7.3 to 9.2 | 1.7 to 1.9 |
| its CPU in the cluster | 74 to 90 | 15 to 16 |

The last is 50 ns an entry, where the Xeon's kernel takes about 10. So twice the kernel's time is **missed**. The aims for a million were not timed here.

## What failed, or was not worth it

- **The kernel's own form.** Planes and tables are about a fifth of a tile of 512 rows, by the kernel's cost model, and keeping them would take half as much memory again. One person needs none. So the panel stays packed.
- **The screens' first pass in C** took 0.8 ms of a tile where numpy takes 1.3. Memory bounds both, so it was dropped.
- **Huge pages for the heap.** Loading a chunk from the disk cache takes 1.15 s a GB: 0.17 to copy, 0.65 for fresh pages, 0.22 for BLAKE3 and 0.1 to count. With `glibc.malloc.hugetlb` the fresh pages took 1.5.
- **Spreading any small side.** A projection's loadings travel as a small cohort in which "no call" is a digit, so spreading them would have given wrong scores. Now each analysis must ask for it.
- **Fewer bytes to the checker.** 1.26 an entry is within a sixth of their entropy.

## Why one person took 3.4 s on the pool

[On 1,000 workers](the-number-on-many-machines.md) that was 1.7 s of upload, 0.3 of accepting and 1.3 of computing. We suspected the million's manifest, but reading and writing took 0.14 s together.

**The upload was labels and the store.** One person has 44 kB of calls, and 6 MB of marker labels. The client listed and validated those twice, and wrote them as JSON five times. Accepting read them again for each side.
A completion may now name a cohort for its markers, and the client does so once their digest has shown them to be the panel's. They are copied, so the upload outlives the panel.

| each by itself; ms on the busy Xeon, with a local store | before | after |
| --- | --- | --- |
| naming the panel: the client's lists and JSON for the upload, by profile | about 170 | 0 |
| naming the panel: the completion | 183 to 247 | 128 to 174 |
| comparing with the panel's digest, by msgspec and without a model | 92 | 15 |
| markers that passed the test for X, Y and MT are remembered: accepting | 60 to 75 | 32 to 58 |
| together: the client's CPU | 420 to 550 | 210 to 270 |
| *dropped:* aligning with Python's collector paused | 462 | 456 |

On the pool the 6 MB also crossed a link. What is left there is a chain of four writes (chunk, index and two marks), five listings and three reads, each after the last.
And every sixteenth mark waited for the deletion of the sixteen before it, as did whoever wanted the next. That deletion now runs beside the rounds. It was found by reading, and its gain on Ceph is not measured.
The chain stays. The comparisons on either side of the chunks' listing are what shows that it came from the right disk, and [the two marks](marks.md) vouch for different things: the chunks, and the ledger's row.

**The computing was the job's owner.** The tasks took 21 CPU-seconds, or 0.03 s of each of 768 workers. `benchmarks.large_pool --parts lookup lookups` takes nearly as long with stand-ins that compute nothing:
a worker costs three calls, and the profile is flat. So a panel now gets at most 64 groups, unless it needs more to stay in memory.

| 1,000 stand-ins, without deputies; median of three jobs | 128 groups | **64** | 48 | 32 |
| --- | --- | --- | --- | --- |
| one person, seconds until done | 0.78, and 0.98 again | 0.73 | 0.62 | 0.44 |
| its calls, with an idle pool's | 2,430 | 1,550 | 1,340 | 1,180 |
| 1,000 people | 1.36 | 1.36 | 1.37 | 1.66 |

48 looks better here, but a stand-in's tile of 1,000 people takes about two thirds of a real one's time. Stand-ins fetch nothing, and share one process. Cutting the panel by what is looked up would move it.

## Where a register's time goes

1,000 against 500,000 x 3,552, warm, on six workers without AMX: 24.5 to 25.7 CPU-seconds in the cluster, or 49 ns an entry. The kernel alone took 9.8 in the same minute. So it is still **five times, where two is the aim.**

| by `perf`, of the workers' time | % |
| --- | --- |
| the kernel | about 30 |
| Python, libc and the system, for 392 tiles | 42 |
| the two screens, in numpy | 12 |
| packing, unpacking, checksums and Freivalds' pass | 11 |

Even with free screens and packing it would be four times. The rest is paid for each tile, and tiles stay at 512 x 2,560 since memory is planned for one in which every pair passes the screen.
Twice the kernel needs tiles several times as large that are split when they overflow, and a checker that screens them packed. Neither is built.

## Left

Parity is most of a lookup's CPU. A checker still sketches the one person in ten trials, which takes as long as the product. Markers are Python objects: at 175,000 they take the client 0.2 s, or about 1 s with `--align`.
Every worker fetches the small side's index for itself, from six homes.
