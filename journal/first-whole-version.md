# The first whole version

The tag `first-whole-version` is **247e1a1**: the real architecture with numpy arithmetic, the monomial basis and two 10-bit primes.
Later versions are measured against it.

    python -m benchmarks.traffic --workers 16 --per-class 10 [--impair]

That is 103 jobs in 40 s with samples x 0.03, on a quiet 32-core AMD EPYC with AVX2. One run each; all 103 tables were right in each.
With so few jobs, p99 is the worst.

| p50 / p99, seconds | small (58) | medium (32) | large (10) | CPU-s, all nodes | jobs an hour |
| --- | --- | --- | --- | --- | --- |
| 247e1a1, healthy | 1.68 / 5.78 | 4.75 / 9.98 | 17.21 / 54.77 | 1,913 | 4,748 |
| 247e1a1, impaired | 0.98 / 4.17 | 2.91 / 7.69 | 15.48 / 44.76 | 1,682 | 5,512 |
| f9ad461, healthy | 0.13 / 0.43 | 0.20 / 1.19 | 0.32 / 0.88 | 121 | 9,295 |
| f9ad461, impaired | 0.12 / 0.46 | 0.21 / 1.46 | 0.34 / 0.81 | 119 | 9,187 |

**The gain**, against the tag's better run, is 14 times in CPU, and 9, 5 and 55 times in p99 by class. The tag could not keep up with the
arrivals, so its times include queueing; f9ad461 left the pool 7% busy, and its jobs an hour are simply the arrivals.

The tag's impaired run beat its healthy one. That is no property of the code: the machine's host was contended meanwhile, and on one
machine the others inherit a victim's CPU. The two versions ran on different instances of one type, and not in turn.

**Not measured.** `benchmarks.frozen_nodes --samples 20000 --markers 8000` on the tag had finished no stripe when it was stopped, 200 s after
the cluster began to start. So there are no figures for the coordinator's share at that commit.

**Later, at 71e4b5d**, on a 32-core Xeon, with caches that hold the whole input: `benchmarks.frozen_nodes --samples 20000 --markers 11000 --set worker.cache_bytes=125000000
--set worker.memory_bytes=110000000` froze 44 of 300 nodes with 1 of 30 stripes done, and was exact in 25 s. The store sent 1.14 copies of the input. The coordinator
carried 0.08% of the bytes and took 2.14% of the CPU, a little over the 2% we wanted; the small memory makes tasks short, and each costs it a call. So the 4.08 copies
in [the race](race-of-the-codes.md) were most likely the work of caches smaller than the input. In one more run the job ended before the nodes were frozen (1.53%, 1.28 copies).
