# The first whole version

The first whole version is commit **247e1a1**: the real architecture with numpy arithmetic, the monomial basis and two 10-bit primes.
Later versions are measured against it.

    python -m benchmarks.traffic --workers 16 --per-class 10 [--impair]

That is 103 jobs in 40 s with samples x 0.03, on a 32-core AMD EPYC with AVX2. Each pair of rows is three runs of each version in turn, and all 103 tables were
right in every run. With so few jobs, p99 is the worst job. `benchmarks/results/one-machine/traffic.csv` has every run.

| p99, seconds: median run, worst run | small (58) | medium (32) | large (10) | CPU-s, all nodes |
| --- | --- | --- | --- | --- |
| the tag, impaired | 5.04, 5.29 | 10.28, 10.49 | 49.56, 51.12 | 1,824, 1,825 |
| **616449f**, impaired | 0.66, 0.71 | 0.90, 0.90 | 0.51, 0.52 | 83, 84 |
| the tag, healthy | 5.38, 5.91 | 9.49, 11.02 | 50.52, 58.52 | 1,916, 1,997 |
| 9a75a24, healthy | 0.31, 0.33 | 0.93, 0.95 | 0.58, 0.64 | 79, 80 |
| the tag, impaired | 4.54, 5.55 | 9.40, 10.52 | 47.84, 51.59 | 1,815, 1,904 |
| 9a75a24, impaired | 0.56, 0.98 | 0.93, 0.95 | 0.58, 0.62 | 83, 86 |

**The gain** at 616449f is 22 times in CPU, and 8, 11 and 97 times in p99 by class. The CPU is the fairer figure: the tag could not keep up with the
arrivals, so its times include queueing, while 616449f left the pool 5% busy. Its medium jobs' p99 is mostly an upload, which took up to 0.7 s.
The tag is faster impaired than healthy, perhaps because on one machine the others inherit a victim's CPU.

One cold 16,000 x 16,000 x 60,000 job (`benchmarks.one_job kinmul --caches cold --rounds 1`, three times in turn) took the tag 79.6 s (worst 79.8) and 2,223 CPU-s,
and e4aa0a8 2.91 s (3.11) and 78.

**Not measured.** `benchmarks.frozen_nodes --samples 20000 --markers 8000` on the tag had finished no stripe when it was stopped, 200 s after
the cluster began to start. So there are no figures for the coordinator's share at that commit.

**Later, at 71e4b5d**, on a 32-core Xeon, with caches that hold the whole input: `benchmarks.frozen_nodes --samples 20000 --markers 11000 --set worker.cache_bytes=125000000
--set worker.memory_bytes=110000000` froze 44 of 300 nodes with 1 of 30 stripes done, and was exact in 25 s. The store sent 1.14 copies of the input. The coordinator
carried 0.08% of the bytes and took 2.14% of the CPU, a little over the 2% we wanted; the small memory makes tasks short, and each costs it a call. So the 4.08 copies
in [the race](race-of-the-codes.md) were most likely the work of caches smaller than the input. In one more run the job ended before the nodes were frozen (1.53%, 1.28 copies).
