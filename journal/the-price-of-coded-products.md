# The price of coded products, and of the chores around them

For shares with small weights, [a later entry](real-genotypes-and-spares.md) replaces these prices.

**The problem.** Once [raw products](multiplying-genotypes.md) ran at 1,200 G multiply-adds a second, everything else looked dear.
Figures are from `benchmarks.kernel` on one core of a busy machine, at 60,000 markers, encoding included.

| factors | form | G/s | x MKL int8 | price, raw x raw = 1 |
| --- | --- | --- | --- | --- |
| raw x 13 blocks, prime 251 | bytes | 296 | 0.96 | 4.2 |
| 4 x 4 and 16 x 16 blocks, 251 | bytes | 263, 220 | 0.82, 0.72 | 4.2 and encoding |
| raw x 13 blocks, 65,521 | words | 155 | 0.51 (MKL's int16: 0.52) | 8.4 |
| 4 x 4 and 16 x 16 blocks, 1,021 | words | 142, 121 | 0.47, 0.39 | 8.4 and encoding |
| 4 x 4 and 16 x 16 blocks, 65,521 | words, one side split in two | 72, 67 | 0.24, 0.21 | 17 |
| raw x 2 blocks, any prime | expanded | 558 | 1.81 | 2 |
| 2 x 2 blocks, 65,521 | expanded | 289 | 0.93 | 4 |

- **Words serve coded x coded for primes up to 23,167.** Sums are reduced inside the tile, by a float32 quotient, as often as the
  prime needs: once a slab up to 2,039, and every eight steps at the top, where splitting one side is no dearer. Side by side:
  1,021 and 4,093 gave 126 and 125 G/s, 8,191 gave 117, 16,381 gave 92, 23,167 gave 68 and 23,173, split, 71.
- **AVX2 never multiplies bytes by bytes**, since that saturates. It takes words for all residues: 62 G/s for raw x 13 blocks, 0.8 times
  MKL's int8 held to AVX2.
- **Few blocks are not encoded at all.** (A₀ + wA₁)·Bᵀ is the same reply as A₀·Bᵀ + w·A₁·Bᵀ, and two raw products are cheaper than one of
  bytes. The kernel expands whenever its prices say so. This replaced a plan to send shares with small weights down the byte path, which would
  have cost 4.2. Be clear about what it means: for such codes a worker does the raw work of all the blocks that it mixes.
- **Not built:** lists against a coded side. A vector holds only 32 16-bit residues, so by the measured 1.5 cycles a vector it would gain about 1.4
  times, on the spares alone.

## Encoding and sketching: one loop

*Replaced: sharing this loop was a mistake. See [a check that shares no code with the product](a-check-of-its-own.md).*

Both are weighted sums of packed rows. Four rows are interleaved, and one byte dot product takes a weight's limb, or a trial's weights.

| G genotypes a second | AVX-512 | AVX2 | numpy | hoped for |
| --- | --- | --- | --- | --- |
| encoding 16 to 500 blocks, prime 251 | 18 to 20 | 14 | | over 24: **missed** |
| the same, prime 65,521 | 14 to 18 | 13 | 0.9 | |
| sketch, 10 trials | 11.5 to 13.8 | 6 | 0.5 | 15: **missed** |
| counting codes, a plain pass over the same memory | 19 | | | |

Counting instructions promised 80 G/s for encoding. The wrong guess was that arithmetic would be the limit: merely reading the rows in order
got 19 G/s (5 GB/s) on this busy machine, and AVX2 is hardly slower than AVX-512. What helped was asking for a row 32 rows before its turn: with
500 blocks 5.0 G/s without, 7.5 at 8 rows, 10.6 at 32, no more at 64. Groups of 64 or 128 rows, and keeping five trials in registers at once,
changed nothing that we could measure. So a share should meet as tall a raw side as can be: 256 blocks of 100 rows against 2,000 run at 62 G/s, not 155.

## One chunk of 2,048 x 2,048, in ms (its raw product: 190 to 280)

| | numpy | now | |
| --- | --- | --- | --- |
| decode 1 x 16, one prime, two replies lost | 5.5 | 5.8 | memory-bound already |
| the same, primes 65,521 and 251 | 44 | 7.4 | recombining in C, straight into the chunk |
| two primes, signed, none lost | 69 | 8.6 | |
| decode 16 x 16, primes 1,021 and 1,019 | 43 | 36 | |
| inverting 256 x 256 | 64 | 3.4 | for each prime and set of points |
| an exact product to a small prime's residues | 81 | 4.0 | |
| compress, expand | 10, 11 | the same | lz4 at levels 1, 5 and 9, and smaller blocks, are within 15%; a byte shuffle is slower to compress and 16% larger or more; zstd takes 24 |
| sᵀ·C·r of the check | 7 to 9 | the same | left in numpy: 5 ms at most to gain, and it is better that the check shares less with what it checks |
| sketching one side | | 8 | kept between chunks |

The first column already had `combine` in C.

## How we know that the bounds hold

The tests run every form of every path against plain integer arithmetic. We loosened bounds one at a time to see them fail: a 32nd step before
the fields are moved out, a 17th run in a round, one binary digit fewer in the counters, one more step between reductions, bytes for the prime
257. Dropping either of two second reductions went unnoticed at first, and each now has a test. Two bounds have slack, and tests do not
notice a small step past them: 4,096 blocks in one encoding, and the twin's 4,096 rows in one float32 sketch. The suite also passed under
AddressSanitizer and UBSan, though the first sees the scratch space as one block.
