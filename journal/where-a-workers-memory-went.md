# Where a worker's memory went

Workers that were given 256 MiB grew by 208 to 249 in `tests/worker/test_limits.py`, and on a busy machine by 267 and 280.

## Wrong guesses

Trimming the heap sooner changed nothing. Taking 32 MiB from the cache of inputs made it worse (over 310 in two runs of six). We then suspected that tasks
read their own copies of a chunk. They can, but those copies lie within the tasks' own shares, and were not the cause.

## What we measured

A thread in each worker sampled the resident size every 10 ms, with `mallinfo2`, `malloc_info` and, in some runs, `tracemalloc`. At a peak of 230 MiB, the heap had
175 MiB free, in **72 arenas**. The worker did call `mallopt(M_ARENA_MAX, 1)`. But glibc fixes its limit once there are more than eight arenas, and Ray has started
more threads than that before an actor's code runs. Each thread that had once hashed or written a tile kept 10 MiB or more, and `malloc_trim` does not give back the end of a thread's arena.

| the three jobs of that test, largest growth of any worker | MiB |
| --- | --- |
| before | 226, 230; with `tracemalloc`, 266 |
| `MALLOC_ARENA_MAX=1` in the environment | 166 |
| and the bounds below | 146; with `tracemalloc`, 154 |
| the same, with 0.7 s added to every sync of a tile | 153 |

So the variable is set on our own worker nodes, and through the actor's `runtime_env` on an operator's Ray.

## The bounds

Three things grew with the number of jobs, or with the slowness of the disk. `worker/room.py` now bounds each.

- **Tiles that wait for the disk.** A task that had left its turn still held its inputs and its raw sums until the sync returned. Those are freed now,
  and the compressed tile takes room before the turn ends, so a slow disk holds up the next product.
- **Tiles that wait for their check** (with the next item, 31 MiB in 69 fetches). A check asks for its tile before it exists, so it cannot take room beforehand: tiles that are not made yet would
  keep out those that are. Asking first whether it exists would add a round trip to every check. So room is taken when the answer's header comes. If there is
  none, the connection is closed, and the tile is asked for again when there is. A worker with room pays nothing.
- **Replies that wait for the rest of their stripe.** The decoders of a stripe take room for all of it together. Piece by piece, two stripes could wait for each other.

Chunks that are being served to peers and tiles on their way to the store are still bounded only by their number (512 and 6).

## The price

Three workers with four threads and 2 GiB each, on a busy machine; medians of seven jobs, in two runs of each version, in turn.

| job | seconds before | after | workers' CPU-seconds before | after |
| --- | --- | --- | --- | --- |
| 12,000 x 12,000, 300 markers | 1.00, 1.38 | 0.82, 1.17 | 3.86, 3.98 | 4.11, 3.67 |
| 8,000 x 8,000, 20,000 markers | 1.02, 1.19 | 0.82, 1.18 | 5.70, 5.37 | 5.90, 5.61 |
