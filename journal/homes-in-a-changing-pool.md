# Chunks in a pool that changes

This continues [Input chunks have homes](homes-for-input-chunks.md). The figures are from `python -m benchmarks.homes`: the workers' real fetching, in one process on a busy machine. Its counts can be trusted, and its times only roughly.

## The store sent cohorts again

One hundred workers, a cohort of 100 chunks at its homes, and then 20 cold readers. The share of the cohort that the store sent:

| | before | after | what did it |
| --- | --- | --- | --- |
| the pool has grown fourfold | 85% | 1% | before the store, a worker asks the chunk's next 6 workers whether they *have* it, and then 25 more |
| 30% of it is lost | 81% | 18% | six deputies in place of one. When both homes and the deputy were gone, *every* reader went to the store |

The floor of the second is the 9% of chunks that lose both homes; a run with 16 chunks gave 6%. If what is lost is a rack, it is none, since [racks take turns](racks.md) as homes.

Nobody may wait for a lower rank, or two could wait for each other. A former home ranks lower, so it is only asked what it has. Spreading over racks makes a chunk's *order* depend on who else is in the pool, but waiting still goes by the hash alone.

| not chosen | why |
| --- | --- |
| each worker's date of joining, from which former homes follow exactly | about 7 questions for 31, but a column and a field more. They are asked only on the way to the store |
| moving chunks when the pool changes | it moves cohorts that nobody will read again |
| three homes | 2.7% for 9%, at half as many bytes again for every upload |

## A paused home

We guessed that this was the tail of cold jobs. It was a small part of it. With 5% of the workers paused, 16 chunks took a median of 0.115 to 0.123 s for 0.077 to 0.094, which is the backup on an idle link.
Once readers are told, it costs nothing that shows (0.077 to 0.090 s). They were told only of workers that were down. Assignments now also name those that are [silent, slow or failing](one-health-model.md).
On 12 real workers of a busy machine, twelve cold jobs of 2,000² x 30,000 took a median of 0.62 s until read, at worst 1.02. With one worker paused 0.3 s before, they took 0.72 s, at worst 0.89.

## Neighbours fetched the same chunks

A machine's workers serve neighbouring regions so that they need the same rows. But they need them at the same moment, and saw each other's chunks only once those had arrived. On the test pool, links ran at their 200 MB/s for most of a run.
Now a worker leaves a notice in its cache, and touches it every 10 ms. Its neighbours fetch other chunks meanwhile, and give it up after 0.08 s without a touch.
Eight workers read the same chunks through one link of 10 ms a chunk, three times. That is the worst case, since real neighbours share only some of their rows.

| | chunks | the link carried | seconds |
| --- | --- | --- | --- |
| without notices | 16 | 450 to 494% | 0.91 to 0.95 |
| with them | 16 | 100 to 106% | 0.29 to 0.43 |
| one neighbour paused with 12 chunks under way | 16 | 100% | 0.30 to 0.31 |
| without notices | 100 | 205 to 224% | 2.27 to 2.65 |
| with them | 100 | 100 to 101% | 1.54 to 1.61 |
| one paused | 100 | 100 to 105% | 1.52 to 1.81 |

The link's floors are 0.16 and 1 s. All eight share one core here. The workers of one node now share their caches without any setting, since they have one disk and one user in any case.

**Wrong guess.** The link first seemed to carry 140%. We blamed stalls of the machine, and counted a notice's age in looks, not seconds, which changed nothing. The benchmark was counting what the homes sent each other.
A lock in place of a notice was not tried: a paused worker would keep it.
