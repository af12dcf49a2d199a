# Why some runs took twice as long

**The problem.** On one machine, a warm 16,000 x 16,000 x 60,000 job usually took 2.4 to 2.8 s, but now and then 4.8 to 7.7. In one set
of runs the warm median was worse than the cold.

**The wrong guess.** We blamed one slow worker holding a long task, and made the planner cut shorter stripes. A run of 7.7 s came right
after. We then suspected the store's growth, the collection of the last table, and the host.

**What showed it.** Beside each of 24 jobs we logged its timeline and the kernel's counters (`/proc/stat`, `/proc/vmstat`, dirty pages),
on a quiet 32-core EPYC. The jobs of the whole table fell into three kinds:

| | jobs | seconds | written meanwhile | system CPU-s | waiting for the disk, core-s |
| --- | --- | --- | --- | --- | --- |
| ordinary | 12 | 2.5 to 3.7 | 0.3 to 1.9 GB | 4 to 19 | 0 to 6 |
| **a flush** | 5 | 5.1 to 8.2 | **9.0 to 10.6 GB** | 9 to 16 | 11 to 42 |
| **new memory** | 3 | 4.6 to 5.6 | 0.4 to 0.9 GB | **36 to 69** | 0 to 2 |

The other four were A·Aᵀ, and ordinary.

**The flush was ours.** Each of the 16 workers wrote its own copy of the inputs to its disk cache, without syncing. At 10 GB of dirty pages the
kernel wrote them all out, and the store's synchronous writes waited behind them: a chunk's decode took up to 4.5 s instead of 0.2. Whichever job
was running paid for the cold jobs before it, which is how warm came to be slower than cold.

| option | |
| --- | --- |
| write a chunk only when it leaves memory | not built: in the long run every new chunk pushes one out, so as much is written |
| sync each file as it is written | not built: the same 10 GB, now in the way of every cold job |
| **workers of one machine share a file by hard links** (`worker.share_cache`, on under `kinmul up`) | in the same 24 jobs at most 3 GB were dirty, none wrote over 0.9 GB, and none waited over 1 core-s for the disk |

On separate machines, keep a store node's disk apart from the workers' caches, for the same reason.

**New memory is the machine's, and remains.** The first three jobs after a virtual machine starts took 4.4, 3.8 and 3.3 s, with 49, 31 and 16 s of system
time. The next 17 took 2.2 to 3.1 s. The workers' heaps grow by about 10 GB in those jobs, at 25 to 35 µs a page fault, which is probably the host backing
each page as it is first touched. We could touch the memory at start-up, but a laptop would then give
up all of it before any job needs it. So the benchmarks' worst runs are usually their first, and we report them as they are.
