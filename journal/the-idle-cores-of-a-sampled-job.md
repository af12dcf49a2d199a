# The idle cores of a sampled job

**The problem.** [The sampled screen](the-sampled-screen.md) saved three quarters of the arithmetic, and the cores then stood idle. The related pairs of 100,000 people at 175,000 markers
took about 50 s after their upload however little was multiplied, with 9 to 18 of 32 cores busy. Three causes had been measured at 60,000 people. At the real size the largest causes were others.

**How it was measured.** Each run had a new service with six workers, on 32 virtual EPYC cores with AVX2, and went from a bed to the .kin0. A throwaway hook added up, for each function that a worker gives
to a thread, its calls, its CPU and its wall time. It also logged every task. py-spy sampled who held the interpreter's lock. The hook costs a few seconds, so the final figures were taken without it.
All runs at one threshold wrote the same bytes.

## Where the time went

At 0.0884, before this work. The job took 85 s with 10 cores busy, and its products need 7.5 s of all cores.

| | calls | needed | CPU-seconds | seconds in threads |
| --- | --- | --- | --- | --- |
| products | 2,452 | 2,211 | 256 | 340 |
| reading and hashing a chunk from the disk | 51,295 | 15,600 | 142 | 1,272 |
| the event loops, with the upload's 25 | | | 137 | |
| sketching a band | about 570 | 134 | 77 | 140 |
| verifying chunks for the check | | | 39 | 285 |
| a band's margins | 376 | 335 | 37 | 65 |
| gathering a band | 889 | 335 | 24 | 67 |

So the workers mostly waited, and mostly for their own rows. There was no long tail, since 7 to 13 cores were busy from start to end.

1. **Each tile loaded both its bands whole,** 134 MB, to recount a few hundred rows. A worker keeps 2 to 4 GB of chunks and the cohort has 4.4. So chunks were read again and again, and pushed out the gathered rows.
2. **The disk cache was too small as well.** `up` gives each worker a sixth of a quarter of the free disk, here 3.3 GB, and each counted a file that all six share in full.
3. **Giving up the interpreter's lock cost a thread about a millisecond each time,** although the lock was held only 40% of the time. A band was read, verified and noted chunk by chunk, which gave it up
   about 2,000 times, by our count of the calls. So 0.3 CPU-seconds took over two seconds. We did not find out how much of that millisecond is the virtual machine's time to wake a core.
4. **Tasks that met new bands were taken for late.** Their substitutes had to prepare the same bands, and were then late themselves. Checks of 3,660 tiles were cancelled, and all six workers sketched every band.
5. **Two spares could not receive all tiles.** The cost model divided a tile's transfer among a checker's threads, but a checker has one link and one event loop.

## What each change gained

Single runs with the hook, as the job's seconds at 0.0884. Each row adds to those above it. Rows with a mark had a busy host, whose cores waited for 150 s or more.

| change | seconds | what it did to the counts |
| --- | --- | --- |
| none | 85 | |
| survivors are recounted from single rows on the disk, first try | 102, 89 | Chunks lay under the name of their stored form, so nearly every read fell back to copying in Python. |
| the same under the right name, and chunks leave the memory first | 75 | Chunk reads fell from 51,295 to 20,767, and gathers from 889 to 339. 11,015 chunks were still written again, which showed cause 2. |
| a grace for tasks with new bands | 67\*, 68\* | Cancelled checks fell from 2,289 tiles to 1,100, and cancelled products from 425 to 254. |
| a shared file counts once; a band is read in one call; tiles of 2,048² | 57\*, 63\*; 23 with either switch below | A band's reading takes 0.15 s. No chunk is written again. |
| all members check | 19.4 | 26 cores are busy instead of 22. |

**Single rows.** The maker and the checker read only the rows of the surviving pairs, by the reader that jobs with millions of markers already had. Each row must match a checksum that was noted when its chunk had its digest.
The checker also tests each row against a checksum of its own, which it took while it sketched the band. If that fails it counts from whole, verified chunks. So a bug in the reader cannot make both agree.
That checksum was XXH3, called for each row. It is now a sum of words with secret weights in the check's C, which any one changed word alters, and which other changes pass with a probability of at most 2⁻³².

**One call for a band.** `Inputs.load_band` reads a band's files end to end, and compares each chunk with its digest. Tasks that prepare one band at the same time share that copy, and the chunks never enter the memory cache.

**The grace** had been [tried and taken out](the-sampled-screen.md#what-it-gains), since it grows with the markers and let three hung workers stall a job for 33 s. It now ends at a fifth of the time that the job has left.
It is counted in rounds at their measured pace, since on a pool with slow links 55% of the tiles had been repeated. In the timed model, a job with one hung worker takes as long with it as without.

Three of these changes were timed only together, so we do not know what each gains alone.

## In turn with 5be2bace

At f27f704b, by `benchmarks.releases` on new people. Seconds, as upload + job. Every answer was recounted, and both versions wrote the same bytes. 5be2bace ran only at 0.0442, since its product does not depend on the threshold.

| 100,000 x 175,000, 1% missing | 5be2bace | now, at 0.0442 | now, at 0.0884 |
| --- | --- | --- | --- |
| round 1 | cut off by our limit of 330 s, which included making the bed | 45.5 (10.1 + 35.1) | 29.5 (9.0 + 20.3) |
| round 2 | 150.5 (16.5 + 133.5) | 46.8 (9.3 + 37.2) | 29.0 (9.2 + 19.5) |
| round 3 | 153.9 (16.4 + 137.0) | 46.6 (9.4 + 37.0) | 30.1 (9.6 + 20.2) |

That is **3.3 and 5.2 times as fast, where the aims were 4 and 6.** Before this work it was 2.1 and 2.5. The rest ran **once each, at 0.0442, on a busy host,** and at smaller sizes than the aims name.

| cohort | 5be2bace | now | the cores waited |
| --- | --- | --- | --- |
| three ancestries with linkage, 50,000 | 101 (21 + 79) | 41 (7 + 33) | 222 and 165 s |
| rare variants, batches lacking 1% to 5%, 30,000 | 58 (7 + 51) | 15 (5 + 10) | 198 and 31 s |
| common variants, 200,000 | not run | 163 (21 + 142) | 32 s |

The first is 2.5 times as fast, but the host probably flatters that, since the tasks' CPU fell only 1.9 times. 200,000 is the largest cohort that we had time for, and not the largest that fits.
The forecasts were 48 s for a job of 38, and 30 s for jobs of 19 to 23. They are too long because they price the fetching of rows, which one machine does not need.

## What stands in the way

CPU-seconds from two runs with the hook on a quiet host.

| | 0.0442 | 0.0884 |
| --- | --- | --- |
| the job's seconds, and its busy cores | 38.5; 30 | 19.4; 26 |
| products | 788 | 234 |
| work for each band: reading, sketches, margins, gathering, counts | about 160 | about 170 |
| work for each tile, and the event loops | about 150 | about 100 |
| the products alone on all cores, in seconds | 24.6 | 7.3 |

At 0.0442 the cores are 93% busy, seven tenths of that is the kernel, and the job takes 1.5 times its roofline. The aim of 38 s leaves 28.5 after the upload, so nearly all other work would have to go.
At 0.0884 they are 82% busy and under half is the kernel, so the job takes 2.7 times its roofline. Every worker sketches nearly every band there, and the workers of a machine share none of that work.

**The upload's 9 s** are a fifth and a third of the wait, and use ten cores. No process is at its limit: the busiest event loop has 44% of a core. Of the client's senders, most wait for a reply and a quarter for the next band of the bed.
A wider window and reading further ahead are the things to try. Our one attempt did not run, for a slip in its script.

**Whether a sampled PC-Relate would pay is still not measured.** Our one profile, of 30,000 people, was cut off by our limit of 90 s.

## What failed

| idea | result |
| --- | --- |
| The interpreter switches threads after 0.2 ms instead of 5 | 22.7 s. |
| A gate lets in half as many products again, instead of a quarter | 23.4 s. Neither has a quiet run to compare with, and both left the spares as the limit. |
| Margins by vector lookups (`experiments/vector_margins`) | We expected a fifth of the time. The maker's took 92 ms against 88, and the checker's 75 against 122. |
| Chunks leave the memory first once their band is prepared | It worked, and reading bands past the cache replaced it. |
| A machine's workers share gathered rows and margins | Not built. They are 40 to 45 CPU-seconds, and one faulty worker would get its neighbours blamed. |

## Outlying samples

This is the share of a sample's pairs with ordinary people that survive the draw, at 0.0442 and at 0.0884.

| cohort | 10% missing | 20% missing | 5% contaminated | 10% contaminated | inbred, F = 0.25 |
| --- | --- | --- | --- | --- | --- |
| common variants | 13%, 29% | 96%, 100% | 79%, 10% | 100%, 90% | none |
| rare variants | 30%, 57% | 99%, 100% | 17%, 1% | 93%, 21% | none |
| three ancestries | 2%, 3% | 12%, 30% | 7%, 1% | 36%, 10% | none |

Scattered outliers only add recounts, of about 10 µs a pair on each of two workers. But 24 of them in one band, as from a bad plate, passed the limit of one pair in 64. All that band's tiles then took five full products,
which is 19 times a sampled tile, and half the job again for each such band. The limit was the price of one product, although the full screen cannot rule out a poorly called sample either.
It now counts the products that would follow, so up to 120 poorly called samples in a band are recounted. By these prices a tile with 24 of them takes 1.1 s instead of 7. That was not timed on a whole job.
A contaminated plate still takes the full screen's one product, which can tell it from relatives.
