# Measuring the number

**The problem.** The number is the p99 from submission until the answer is *read*, upload included, while a changing 5% of the workers are impaired. `benchmarks.traffic` stopped its clock at "done".
Its jobs were threads of one interpreter, which also made each new cohort as int8 and packed it. Its impairer had to be the node's parent, and struck only whole machines. Each phase uploaded a stock of its own.

| choice | why | what it gives up |
| --- | --- | --- |
| A process for each running job, with a new client for each | No timed call shares a GIL, and every job pays for its connections, as a script does. | With more jobs at once than `--clients`, some start late. That counts against the service, and is printed. |
| Each process first runs a tiny job | Python's imports are not the service's. | A process's first read is not in the figure. |
| Cohorts are made from packed founders while they are sent | That is a copy, like reading a cached file. Files made beforehand would not fit a client's disk. | No bed file is transposed. `file_to_file` times that. |
| Jobs of over 4·10⁹ entries ask for a sparse answer | 200 jobs of the mix are 780 GB as int32. | The largest dense tables are not timed. |
| Its threshold is the most that two samples can reach without sharing two founders | Then the whole answer can be listed without multiplying, and is compared whole. | |
| Every phase plays the same jobs on the same stock, computed afresh | Sizes are heavy-tailed, so the p99s of different draws of 70 jobs cannot be compared. And the stock of 12 GB goes in once. | Only the first phase is cold. Compare an impaired phase with a healthy one that is not the first, too. |
| A killed worker's successor is paused until the spell ends | Ray restarts it within two seconds, which would leave fewer than 5% impaired. | Its port is silent, not closed. |

With under 100 jobs in a class, the p99 is the worst job. The summary gives each count.

Dask left this benchmark, since its tables are never read. `one_job` still races it.

**A mistake.** Jobs were told apart by the millisecond in which they were due. In the first run on many machines two shared one, so a record was overwritten and the small class's comparison was left out.
