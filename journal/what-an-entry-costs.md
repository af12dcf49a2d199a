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

- **One fused pass.** It would save about 0.3 ns, but would put the unpacking and the reducer into the check's library.
- **A table's tiles** must stay Zarr chunks, so they keep Blosc: 1.3 to compress and 0.8 to expand.
- **A table's two hashes.** Each end hashes the stored bytes (0.18) and the entries (0.57). The second lets another version of the compressor repair a tile. Dropping it would save 0.3 CPU seconds of a 16,000² table, and would tie repairs to one compressor. Products that are not stored get only the checksum of their packed bytes, at 0.02.
- **Sums of terms** have 64 bits, and still travel through Blosc.
