# What an entry costs outside the kernel

At 512 markers the kernel takes about 2 ns for an entry, and the steps around it took 4. They are timed by `python -m benchmarks.entry_costs`: a tile of 2,048², the best of 15, in nanoseconds of one pinned Zen 5 core of a busy machine.
There a read of the tile takes 0.06, and a copy 0.16 to 0.20.

| step, for a product that is not stored | before | now | floor |
| --- | --- | --- | --- |
| the maker joins and compresses the products | 0.26 + 1.42 | 0.17 | a read |
| the checker expands them | 0.89 | 0.10 | a write |
| Freivalds' pass | 1.08 | 0.23, and 0.49 with AVX2 | 0.08: twenty instructions for 32 entries, two a cycle |
| thresholding, on each of the two | 0.21 | 0.12 | a read |
| **together** | **4.1** | **0.74** | about 0.35 |
| bytes that travel | 1.01 | 0.89 | |

Through the service, 60,000² x 512 above a threshold took the workers 13 to 16 ns for each entry at 9484253. With these changes, segments and the one-bit kernel together, it takes 7.0 to 7.6 on a busier machine.
About 3 of those are the makers' threads and 1.3 the checkers'. The other 3 are outside any task's threads, and were not profiled. That is twice as fast, where the aim was eight times.

## Packing

| | to pack | to unpack | bytes |
| --- | --- | --- | --- |
| Blosc with bitshuffle, as tables are stored | 1.3 to 1.7 | 0.9 to 1.2 | 1.01 |
| the same from python-blosc, with equal bytes | 1.1 | 0.7 | 1.01 |
| a lower level, or smaller blocks | no clear gain | | |
| Blosc with byte shuffle | 0.6, but 2.5 at 60,000 markers | 0.4 | 1.01 |
| a cast to 16 bits, where the range allows it | 0.16, and two reads for the range | not timed | 2 |
| **the excess over each block's least entry, in as many bits as it needs** | 0.17 | 0.10 | 0.89 |

The low bits of a product are noise, so all that Blosc achieves is to drop the high ones. Doing just that is also smaller at 60,000 markers: 1.38 bytes against 1.49.

## Freivalds' pass

It has the same ten trials with the same weights, exactly over the integers, in the check's own library. numpy turned the tile into floats first. The C splits each entry into two halves of 16 bits, and weighs two rows in one instruction.
Its first version read 16 rows side by side and took 0.27, or 0.85 with AVX2, which reads each line four times. Rows that are 8 KiB apart probably share a set of the L1 cache. Eight rows fit. Without prefetching it took 0.28 and 0.73.

## What was left alone

- **One fused pass**, which was built later: see below. We thought that it would save about 0.3 ns, but would put the unpacking and the reducer into the check's library.
- **A table's tiles** must stay Zarr chunks, so they keep Blosc: 1.3 to compress and 0.8 to expand.
- **A table's two hashes.** Each end hashes the stored bytes (0.18) and the entries (0.57). The second lets another version of the compressor repair a tile. Dropping it would save 0.3 CPU seconds of a 16,000² table, and would tie repairs to one compressor. Products that are not stored get only the checksum of their packed bytes, at 0.02.
- **Sums of terms** have 64 bits, and still travel through Blosc.

## One pass at each end

The timings above were of a tile in the cache. In the service each pass fetches it from memory. By `perf`, 50,000² x 512 above a threshold took 18 ns of the workers for each entry, on a busy Xeon:
the kernel 4.7, Python 4.4, the system 2.3, Freivalds' pass 1.1, and unpacking, searching and copying 1.0 each.

Now the maker searches each patch of 32 x 16 entries while it packs it. The checker never expands the tile: its own C unpacks, weighs and searches a patch in the L1 cache. If over one entry in 256 is kept, both take the former way.

| change, by itself; ns for an entry, in the cache | before | after |
| --- | --- | --- |
| the maker packs and searches | 0.31 + 0.20 | 0.52, in one read of the tile where it took two |
| the checker unpacks, weighs and searches | 0.25 + 0.40 + 0.20 | 0.36; 0.66 with AVX2; 0.64 if entries pass 16 bits |
| each row's and column's share is taken off: bytes at 512 and at 60,000 markers | 0.89, 1.38 | 0.77, 1.26. Their entropy is about 0.65 and 1.08 |
| a share's rows are addressed once; margins are chosen in C (through the service) | 10.0 | 9.2, which is near the noise |
| the sketches' product in C: **dropped**, since memory bounds it | 0.64 ms a tile | 0.53 |

With these and [AMX](parity-on-the-matrix-unit.md), the cluster's CPU for an entry went from 19.6 ns to 9.2, where 9484253 takes 36.5. These are single runs. The screens' tiles get the shorter replies, but are still expanded.

**What is left is mostly paid for each tile.** Half of it is Python and sockets, spread over a hundred functions, and a worker's lock is held for two thirds of the job. Tiles stay at 1,280 x 2,048,
since memory is planned for an answer that keeps every entry. We reckon that 4,096² would halve the time. aiohttp also copies a reply three times.

## Beside 9484253

Three runs each, alternately, of `benchmarks/until_read.py` with six workers on 32 cores of an EPYC. The threshold job ran once in each, with nothing cached.

| | 9484253 | new | aim |
| --- | --- | --- | --- |
| 200,000² x 512 above a threshold, seconds until read | 146, 134, 144 | 51.2, 55.5, 50.6 | 8 times: **missed** (2.8) |
| its CPU | 1,640, 1,470, 1,590 | 462, 492, 454 | |
| 2,000², warm | 0.61, 0.51, 0.56 | 0.33, 0.37, 0.36 | no slower: met |
| 200 x 20,000, warm | 0.65, 0.56, 0.58 | 0.40, 0.37, 0.39 | no slower: met |

One core's gain, by `benchmarks/tiles.py` on that machine. Nine such races ran at once, and tiles took two to three times as long as on an idle one. Aims are for AVX2.

| | times as fast | aim |
| --- | --- | --- |
| a raw tile | 1.16, 1.36, 1.54 | 1.5: **missed** here, and 1.56 against 2.0 on the Xeon |
| the same, rare | 1.20, 1.42, 1.50 | |
| kinship, 1% missing | 3.53, 3.26, 3.93 | 3: met. On the Xeon 3.4 against 4.5: **missed** |
| the sparse matrix, 1% missing | 4.56, 3.61, 4.33 | 4: met by the median |
| a spare, common; rare | 0.99, 1.17, 1.04; 0.86, 1.05, 0.99 | |
| 8 x 2,048; 104 x 2,048 | 1.33, 1.50, 0.68; 0.85, 1.48, 0.93 | no slower: too noisy to show |

**All CPU outside the kernel at 16,000² x 60,000** was about 13.5 s of 42 in one profile on the Xeon, so the aim of 10 is **missed**. Blosc takes 2.7, Python 2.3, the system 1.6, sketches and Freivalds' pass 1.5,
the other nodes 1.4, BLAKE3 1.2 and numpy 0.9. A table's tile is still hashed twice at each end.
