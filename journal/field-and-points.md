# Field size and evaluation points

The default code now takes its points and primes from [a table](the-table-of-grid-codes.md). This entry holds for the codes in one variable.

**The problem.** Over the reals, interpolating 256 points loses every digit, so the code must live in a finite
field. There the table comes back only modulo the primes, and a share's entries are as wide as a prime, not two
bits. The primes therefore decide both whether the answer is right and what it costs.

**What must hold.** Each prime exceeds N, so that the points are distinct. Their product exceeds a *proven* range
of the entries. We use Cauchy-Schwarz on the largest row norms, which workers compute while confirming an upload:
about 19,400 for 60,000 markers with the benchmarks' allele frequencies (we had expected 26,000 to 45,000), about 101,000 for uniform values, against
240,000 for the blind bound 4k. The norms come from one worker each, which is safe: too small a bound gives
entries that fail the check, which is over the integers and knows nothing of the primes.

**Options.**

| primes | a multiply-add takes | serves | |
| --- | --- | --- | --- |
| one of 20 bits | float64 | any N, entries to 10⁶ | the simplest, and no integer instruction fits it |
| two of 10 bits | int16, twice | N ≤ 1,018, entries to 1,040,398 | **the first version** |
| two of 8 bits | int8, twice | N ≤ 240, entries to 60,490 | not 300 workers |

On numpy the first row is the cheapest, because shares modulo 1,021 need float64 too (a slab of 2,048 markers
reaches 5·10⁸, past float32's 2²⁴). We took the second all the same: it serves 16 x 16 of 300, and it has the
recombining of several primes in use from the first day. [race-of-the-codes.md](race-of-the-codes.md) has what
replaced it.

**Considered and refused.** Entries cluster within a few hundred of a mean that is easy to predict, so one small
prime and a guess would usually do, with the check to catch the rest. But related pairs, which are what the users
look for, are exactly the entries far from the mean.

**Points.** 0, 1, 2, … for the monomial basis. In a finite field no choice is better conditioned than another.

**Decoding is one general routine.** A code is just two coefficient vectors a point, and the decoder inverts the
pq x pq matrix of their outer products. An O(K²) Vandermonde inverse would be quicker at K = 256, but only for one
family of codes, and the inverse is needed once a chunk beside about a second of multiplying. The same routine
serves every basis, and the uncoded yardstick is the code with p = q = 1.

**Blocks are interleaved.** Block i is not one p-th of the cohort but one p-th of each *band*. So each chunk of the
table is a contiguous rectangle and a codeword of its own, and can be decoded, checked, stored and recomputed alone.
