# Where `pca --approx` spends its time

## The problem

[The figures of 0.3.0](every-aim-on-one-machine.md) had `pca --approx` at 15.7 and 18.6 s, against 14.0 and 16.1 s at 5be2bace. That was read as a loss of 15%.
It rested on two runs of each version, and [an earlier comparison](work-that-was-done-three-times.md) had ranged from 15 to 22 s in both.

**The profile finds no such loss in the work.** The three versions take the same 102 passes, write the same eigenvalues, and use the same CPU within its scatter. So nothing was changed.

## The profile

The case is `pca-approx` of `benchmarks.file_to_file`: 20,000 x 60,000, three populations and 1% missing, on six workers and 32 cores. All runs read the same file.
Each version had a new service and ran the command twice. A role's CPU-seconds are the growth of its processes' times in `/proc`, and the three kinds of task are the job's own `cpu_s`.

| | 5be2bace | 359f8457 | 9961a908 |
| --- | --- | --- | --- |
| passes | 102 | 102 | 102 |
| steps | 419 | 421 | 425 |
| workers, CPU-s | 137, 136 | 139, 122 | 143, 122 |
| of which in the system | 22, 19 | 33, 18 | 31, 19 |
| of which multiplying | 41.1, 41.8 | 39.0, 38.9 | 42.6, 39.7 |
| of which checking | 10.0, 7.8 | 11.0, 6.9 | 12.0, 7.3 |
| of which leading | 8.6, 9.2 | 8.4, 7.7 | 9.5, 8.2 |
| client, CPU-s | 5.0, 5.2 | 4.5, 4.2 | 4.2, 3.4 |
| all other nodes, CPU-s | 11.2, 11.1 | 13.1, 11.5 | 16.0, 8.9 |
| upload, s | 2.3, 2.4 | 3.1, 2.5 | 3.5, 2.1 |
| job, s | 15.2, 15.6 | 19.0, 21.1 | 27.3, 13.8 |
| saving, s | 0.8, 0.8 | 0.8, 0.9 | 0.8, 0.7 |
| the machine's load average | 15, 16 | 28, 43 | 52, 45 |

Other work shared the machine, as the last row shows, so the wall times do not compare the versions.

Our first guess was the guards that 0.3.0 added for samples that share few markers. They are the two further steps: one counts each marker's training calls, and one sums those over each sample's calls.
That is 0.5% of the steps. The test for markers that one ancestry lacks has since added four, so all guards together cost 1.4%.

On a machine of its own, 5be2bace and 359f8457 then took five turns each. A turn started a service, ran the command and stopped the service.
It took 308 CPU-s at 5be2bace (262 to 338), and 295 at 359f8457 (251 to 318). Whole turns took 47.5 s (38.3 to 50.0) and 41.0 s (35.3 to 45.9).
**That run did not time the job by itself,** since the benchmark prints only after it has compared the answer with plink2's, and that machine had no plink2. So a loss in waiting alone, with no more work, is not ruled out.

## The likely cause of the figure

The job is a chain of about 420 steps, and each waits for the one before. Its 130 CPU-s would take 4 s on 32 cores, and it takes 14 s or more, which is 33 ms for a step.
Any delay in getting a core adds to such a chain in full. One version took 13.8 and 27.3 s for the same work, a minute apart. A difference of 2 s between two pairs of runs is well within that.

## What is left to gain

The tasks account for about 57 of the workers' 130 CPU-s. The other half is outside the tasks' own timers, and was not divided further. The cores are idle for two thirds of the job.
So a faster kernel would gain little. Fewer steps would gain most, and then a cheaper step.
