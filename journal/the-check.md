# The check

*Replaced in part by [a check that shares no code with the product](a-check-of-its-own.md). The test is the same; its
sums no longer come from the kernel, and an auditor now repeats a wrong reply before it blames anyone.*

**The problem.** A wrong entry is worse than a late one, and it can come from a reply, a decoder, a cache file, a
bound that was too small, or a bug of ours. The test must be independent of all of them, and cheap.

**Options.**

| test | cost for an R x C chunk of k markers | |
| --- | --- | --- |
| decode twice, from different replies | a second decode, and replies that we would rather not wait for | blind to faults that all replies share, such as too few primes |
| Freivalds, C·r = A·(Bᵀr) | 9 vectors: 9k(C + 3R) byte products, since Bᵀr takes three bytes | only the B half can be kept between chunks |
| **both sides, sᵀCr = (sᵀA)·(rᵀB)** | 10 vectors: 10k(R + C) | one primitive, bytes times genotypes; both halves can be kept |

The weights are uniform bytes from the system's generator. A wrong chunk makes the difference a non-zero polynomial
of degree two, which vanishes with probability at most 2/256 a trial; ten trials give 2⁻⁷⁰. Everything is exact
over the integers, so an error that is a multiple of a prime is caught like any other.

**Keeping sketches.** A checker reuses a band's weights for the other chunks of that band in the same job. That
keeps the bound, because the weights never leave it and no chunk depends on them. After a failure it throws them away.

*The next two paragraphs let a machine that had replied check and audit alone. [Who may check a tile](who-may-check.md) replaces that.*

**Who checks what.** The decoder stores the chunk and does not test it at all. A worker on another machine reads
it back from the store, and tests those bytes. A test by the decoder too would catch nothing more. A reduced chunk
(related pairs) is beyond Freivalds, so the checker decodes it again, tests the products, reduces them, and must
arrive at the same bytes.

**Naming the culprit.** After a failure a third worker audits: it decodes again and tests the result. If that
fails, it tests each reply against the inputs and names those that are wrong. If it passes with another digest, the
decoder was at fault; with the same digest, the checker. Our first sketch blamed the decoder whenever all replies
passed. With too small a bound that would have quarantined the whole pool one by one, so a decoder is now blamed
only when the same replies demonstrably make a right chunk. An audit never accepts a chunk: it is made afresh.
