# A tile goes from worker to worker, and the last wave waits for nobody

This replaces [who multiplies which stripe](who-multiplies-what.md), [where decoding happens](where-decoding-happens.md),
[teams and bytes](teams-and-bytes.md), [jobs that share the pool](jobs-that-share-the-pool.md) and [the cost model](cost-model.md).
The last commit with the former scheduler and planner is `638f700`.

**The problem.** Measured from outside on `3f03ce4`, one paused worker made a small job 1.75 times as slow, and uncoded tiles were as fast or
faster in nearly every case. The code covered only the multiplying. Each tile then went to one decoder, one store node and one checker, each
chosen by the coordinator after the step before had been reported, and each passed only after a timeout. That was also 5.5 calls a tile.

## What was decided

**A raw reply is a tile.** With a grid code, a stripe is p x q tiles and the first pq points multiply raw blocks. Nothing is gathered or decoded
unless a reply is missing.

**All of a tile's steps are assigned at once.** A check names the task that will make its tile, and waits for it in an HTTP request to that worker.
Meanwhile it fetches the inputs and sketches them. The maker answers only after it has synced the tile, so the checker's report alone commits it:
a maker that is paused after sending holds nothing up. The coordinator is in the path once at the start and once at the end.

**Spares are the checkers.** A check needs both of the tile's blocks, and only a spare has the blocks of all the group's tiles. Any other checker
would fetch two blocks that it has no other use for.

**The last wave has two of everything.** Each tile has two checkers. One spare holds the stripe's parity and is ready to decode any tile from the
other replies, which it is being sent anyway, and the other spare is ready to check what it decodes. If a grid worker stalls, the decoded tile is
verified first. If a spare stalls, the other spare checks the raw tiles and nothing needs decoding. No timeout runs in either case.

**Parity is computed first.** It costs more than a raw product, so the spares begin with it and then take ordinary tiles from whoever is behind.
The two spares divide the last wave's parity between them, since one parity passes one straggler.

**Before the last wave, late work is repeated.** A spare holds the blocks, so that needs no fetching, and other work goes on meanwhile.

## Why 2 x 2 of 6 and not a larger grid

We worked this out before building, from the rates in hand; these are estimates and not measurements. Decoding one tile reads pq replies. At
120 MB/s and 1.3 bytes an entry that is about 11 ns an entry for each reply, so 170 ns under 4 x 4, while multiplying the tile again costs 47 to 94.
A code can therefore win only where the replies already flow to the decoder, as they do to a checker. And a spare of a p x p grid fetches p times
what a grid worker does and receives p² tiles in the time in which a grid worker makes one. Both favour the smallest grid. Larger ones are there
for those who name them.

## Options that were not built

| option | why not |
| --- | --- |
| grid workers exchange sketches, so that no checker needs both blocks | a sketch is 2.4 MB at 60,000 markers, as much as a tile, and a check would rest on three machines |
| several workers share a spare point, each with its own rows | all of them would then have replied to a decoded tile, and none of the group could check it |
| a second parity for every stripe of the last wave | with two replies missing, each spare recomputes one raw tile sooner than it computes a parity, and can check the other's |

## The baselines

`scheme="uncoded"` runs through the same scheduler, kernels and storage. Its groups have three workers that all hold one region, so that a late tile
is repeated by one that has the blocks and checked by another that has them. Its last wave has two checkers too. `scheme="replicated"` also
multiplies its last wave twice from the start.

## What went wrong

- The simulator's first 600 schedules left 3 jobs hanging. A disputed tile's attempt was discarded after the scheduler had decided that the
  stripe needed no new product, and nothing looked at the stripe again. Lost attempts are now forgotten first.
- The first cost model charged 2 ms a task, and so cut small jobs into far too many tiles. A profile showed about 5 ms: HTTP, a file and its
  sync, and the inner product of two sketches, which costs the same however small the tile is.
