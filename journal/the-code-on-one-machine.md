# The grid code on one machine

## On one machine

**The aim.** 16,000² x 60,000 of common variants, both inputs encoded, at least 5 times as fast as numpy's bare float32 product, at no more
than 1.35 times the CPU of uncoded tiles. The machine had 32 virtual cores of an AMD EPYC with AVX2 only, and ran nothing else. With no kernel forced on it,
OpenBLAS chose Haswell, which is right for that CPU. Every entry of every table was checked. The runs (`benchmarks/results/one-machine/grid-code.csv` at 9484253).

**The first run missed:** 4.38 s on 30 workers against numpy's 20.6, or 4.7 times. Products took 84 of its 126 CPU-seconds, and the machine was nearly full.

**Other numbers of workers** did not close the gap. We had expected 30 to be best, but the planner took only three of their five groups.

| workers, at `aa83bc8` | 6 | 12 | 16 | 30 | 36 |
| --- | --- | --- | --- | --- | --- |
| groups in the plan | 1 | 2 | 2 | 3 | 6 |
| seconds, median and worst of three | 4.17, 4.18 | 4.43, 4.44 | 4.29, 4.41 | 4.40, 4.41 | 4.49, 4.68 |

**A shorter slab did.** The slab had been [tuned on one thread of a CPU with a larger L1 cache](real-genotypes-and-spares.md). On AVX2 its table takes 32 KiB,
which is all of this CPU's L1, and two threads probably share that. These are G multiply-adds a second of 32 processes together, at 1,024², in one run each:

| markers in a slab | 512 | 768 | 1,024, as before | 2,048 |
| --- | --- | --- | --- | --- |
| common | 6,840 | 6,018 | 5,929 | 5,463 |
| rare | 9,080 | 10,079 | 10,067 | 9,182 |
| a spare, common | 3,302 | 3,477 | 3,343 | 2,937 |

No one size is best, so on AVX2 a slab of raw genotypes whose lists are long is now followed by one of 512 markers. The baselines gain by it too.

| `dc77371`, median and worst of three | kinmul, s | CPU-s | uncoded, s | CPU-s | times as fast as numpy | CPU over uncoded |
| --- | --- | --- | --- | --- | --- | --- |
| common, 6 workers | 3.88, 4.09 | 108, 113 | 3.63, 3.69 | 97, 102 | 5.26, 4.99 | 1.11 |
| common, 16 workers | 4.12, 4.18 | 106, 107 | 3.71, 3.91 | 95, 99 | 4.96, 4.89 | 1.12 |
| rare, 6 workers | 2.99, 3.29 | 74, 82 | 2.43, 2.49 | 66, 68 | 6.8, 6.2 | 1.13 |

So the aim is met in the median with 6 workers, and missed by a hair in their worst run and with 16. The baseline chose its own tiles, and we tried no other settings
for it. It is faster on a healthy machine, by most on rare data, where the code takes 1.23 times as long. We have not traced why.

The last release, `3f03ce4`, leaves A unencoded. With 16 workers on the common data it took 5.03 s (worst 5.04) and 144 CPU-seconds (145).
It ran afterwards on a machine of the same kind, not in turn with the others.

These runs multiply one pair again with reuse off (`--caches again`). On 30 workers that gave 4.40 s, where a new pair of warm cohorts had given 4.38.
The CPU includes the archiving that is done until a quarter of a second after the job, about 8 CPU-seconds of it in the store.

## The coordinator's share

In the 256-of-300 job with 44 workers frozen, the coordinator used 0.86% of the CPU, where the aim is under 2%. The head, which runs Ray's driver, used
1.35%, so the two together are over 2%. That is one run: a second was cut off by our time limit of 165 s, where the first had taken 152. The output (`benchmarks/results/one-machine/frozen-nodes.txt` at 9484253).
To look for a hang, the same job later ran on the real scheduler in simulated time, with 44 workers stalled at a random moment. All 17 runs ended, within 7.7 to 8.4 simulated seconds
against 6.1 with none stalled. That does not clear the workers' code, and the real run was not repeated.
