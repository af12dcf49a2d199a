# One worker fills a big machine

**The problem.** At 5be2bace, six workers of five cores left 14.5 of 32 cores idle in the related pairs of 60,000 people at 175,000 markers.
The aims were 90% busy cores with 2, 6 or 32 workers, and 75% of the CPU for the product kernel.

**How it was measured.** `python -m benchmarks.cores --perf` ran on two quiet machines of 32 virtual EPYC cores, with the cluster's folder in memory.
Their kernel is about a third as fast as Zen 5's, so **they flatter the kernel's share, and hide idle time** that a faster core would show.
Each figure below is **one run**, with its answer checked. There was no room for three in turn, and equal work varied by up to a third between runs.
A throwaway sampler also noted, every 20 ms, what each task that held a turn was waiting for.

## Four causes

1. **Memory.** `up` gave a worker at most 4 GiB, whatever its cores, and `node worker` gave it 2 GiB. Two workers of 16 cores got tiles of 512² at 175,000 markers.
   Six had room for a third of their rows and half of their sketches, so they read and sketched bands again and again.
2. **The limit of 0.4 s for a task** gave those slower cores tiles of 512² too, even with enough memory.
3. **Tiles waited for their band inside their turns.** Tiles that come together share a band, whose sketch, counts and drawn markers one thread makes under a lock.
   Of a spare's seven checks, three waited for such a lock. Once the screen sampled the markers, only 1.4 of its six products were multiplying.
4. **The interpreter's lock.** Python had only 3 to 7% of the CPU, which misled us. But a kinship tile gave the lock up 270 to 300 times, mostly in small numpy calls,
   and on a busy worker each time is a wait. The checker's screen took 2% of the CPU, and three of a worker's 17 threads.

**Wrong guesses.** The scheduler was not at fault: in simulated time all these jobs end within 15% of the ideal. Nor were too few tiles in flight, since dozens queued at each gate.
Planes and tables, which the kernel makes anew for each block of 1,024², take 11 to 16% of its time, and a kept table would not fit the L2 cache. They were left alone.

## What each change gained

| change | case | before | after |
| --- | --- | --- | --- |
| 2 GiB for each core; a product is signed and searched in C | pairs of 60,000 x 175,000, unsampled, six workers | cut off after over 60 s, but as a noisy machine's first run | 60.1 s, 73% busy |
| the same | pairs of 60,000 x 60,000, unsampled: cold; warm | 16.6; 15.6 s | 15.9; 12.9 s |
| the C passes alone, on one busy Zen 5 worker of four threads | a tile of 2,048² x 15,000: CPU; switches of threads | 108 ms; 180 to 230 | 101 ms; 94 |
| the check's screen in C, rows addressed in one call, and 32 chunks sampled in a step | releases of the lock for a tile: unsampled; sampled | 271; 300 | 146; 187 |
| that, and bands prepared before the turn | pairs of 60,000 x 175,000, sampled, six workers | 28.6 s, 59% busy | 26.9 s, 69% |
| the same | two workers | 36.2 s, 39% | 24.7 s, 50% |
| PCA's keepers reuse rows and sketches, on a busy Zen 5 | 12,000 people: the kernel's share; CPU-seconds | 62%; 243 | 66%; 154, much of which is noise |

The fifth and sixth rows also include three small changes that were not timed apart. A gate lets in a quarter more products while its queue is long, a large worker keeps more freed memory,
and it reads chunks on as many threads as it has cores. A long job's tiles may now take up to 2 s if they would otherwise be under 1,024², which was not timed by itself either.

**Preparing bands** (`worker/tasks/preparing.py`) had two rivals on paper. A wider gate, with a second one for the cores, admits nobody more when tiles are planned to fill the memory,
as sampled ones are. Taking the turn inside the band's own lock can deadlock, since checks wait for that lock while they hold every turn. So there is an outer lock, which nobody with a turn takes.
A maker looks only one round ahead, or a small cache would drop what was prepared.

## Where it stands

All cold. Seconds, busy cores and the kernel's share of the CPU:

| workers | table of 40,000² x 60,000 | pairs of 60,000 x 175,000 at 0.0442, sampled |
| --- | --- | --- |
| 2 | 17.4, 86%, 87% | 24.7, **50%**, 79% |
| 6 | 14.5, 89%, 84% | 26.9, **69%**, **64%** |
| 32 | 15.6, 92%, **73%** | 23.3, 92%, **55%** |

Exact PCA of 20,000 took 29.3 s from its submission, with 75% of the cores busy and 75% of the CPU in the kernels.

**The table is no faster than it was.** Before this work it took 14.9 s with six workers and 15.6 s with 32, on the other machine, with 77% and 65% for the kernel. That gain in share is mostly the work of others, on Blosc and on fetching.
Its kernel time on all cores is 10.9 s, so it runs at three quarters of the roofline. Between its first and last twelfth, 30 of the 32 cores work. The rest is the first fetch and the ragged last round.

**The sampled screen misses both aims,** for three reasons.

- **The lock is full at about eight busy cores.** A hook on `PyEval_SaveThread` found it held for 25 ms of a tile's 173 ms of CPU, in a small job with much work on bands. The event loop had 6 ms, and the checker's checksum of each row 4.5.
  Two workers of 16 cores each stop at eight or nine. That is why a node now starts a worker for every eight cores at most.
- **Every worker prepares nearly every band,** for about 110 ms as a maker and 80 more as a checker on Zen 5, at 1,504 rows. That is why the kernel's share falls from 79% to 55% as workers are added.
  Workers of one machine could share a band's gathered rows and margins through their cache, as they share chunks. The sketches must stay secret.
- **The two spares of six do all the checking,** and waited for their bands with 70 tasks queued. The cost model counts no band work when it decides whether all members should check.

Next we would move the rows' checksums into the check's C, price bands in `costs.outruns_spares`, and give a check only the memory for the products that it was sent. Room for a crowded tile now holds tiles at 1,504² to 2,048².

**PCA's last third** is its search, a chain of steps in which 18 cores work. It was not changed, and the aim of 24 s from file to file is missed.

## Sizing a machine

`ops/sizing.py` is a pure function of cores, memory and disk. We measured only on 32 cores, so the counts for larger machines follow from the limit of eight cores and have not been run.

- **`up` keeps four workers on up to 32 cores,** and otherwise starts whole groups of six, so a job can still lose two workers or a node. One-core workers fill the cores best, but ended no sooner for it, and needed up to 1.7 times the CPU.
- **A limit that the operator has set is not multiplied.** With `worker.cores` or `worker.memory_bytes`, a node starts one worker as before. Dividing the setting among several would have changed its meaning.
- **A node that has run one worker keeps to one,** since more would have other names, and a quarantine goes by the name.
