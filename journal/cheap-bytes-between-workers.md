# Cheaper bytes between workers

**The problem.** A gigabyte of inputs cost the workers 8.5 to 10.7 CPU-seconds: Python and waking threads 3.4, files 3.0, TLS 1.1, and the rest in TCP, copies, faults and hashes.
The floor is about 1.5, and the aim was 4. With `--tls`, a 16 x 16 job could also take minutes ([R33](bugs/R33-a-wide-code-under-tls.md)).

All figures are from a virtual machine of 32 Zen 5 cores that others kept busy, with a load of 20 to 120. Equal runs differ by a fifth or more. None is from a quiet machine, or from a real link.

## The result

`python -m benchmarks.fetching`: 16,000² x 60,000 on twelve one-core workers that share no cache. Three clusters of each version ran in turn, with two rounds of new people each.

| CPU-seconds for a gigabyte | each round | median |
| --- | --- | --- |
| before | 7.1, 7.6, 6.4, 8.2, 8.0, 7.6 | 7.6 |
| with only the changes below | 6.1, 2.6, 5.7, 6.2, 10.6, 8.6 | 6.1 |

The last two rounds are worse than any before. The machine was at its idlest then, so its host had probably taken the free huge pages back. A trial of that was cut short by other load:
6.3, 8.9 and 7.8 without huge pages, and 4.4, 6.7 and 7.7 with them. It should be repeated on a quiet machine.

**The aim of 4 is missed.** In one profile of a cold job less a warm one, on eight workers, a gigabyte cost 1.6 s of Python, 1.5 of waking threads and processes, 1.2 in the rest of the kernel,
0.6 of copies, 0.55 of OpenSSL, 0.5 of pyqwest and 0.3 of BLAKE3. Two processes alone need 3.3 to 3.5 with the same code. The rest comes with a busy machine, where each of a chunk's
many wake-ups probably finds cold caches. The sender's half, about 1.4, is hardly changed, since no other server passed.

## Each change by itself

One home and one reader, with the real `Inputs` and 256 chunks, of which a check reads half. The reader's CPU-seconds for a gigabyte: median (worst) of three to five runs. Each column adds to the one before.

| the chunks come from | 5be2bace | fewer writes, hashes and looks | huge pages | pyqwest |
| --- | --- | --- | --- | --- |
| a peer | 3.6 (4.5) | 2.9 (3.0) | 1.9 (5.3) | 2.6 (4.8) |
| a peer, beside 23 neighbours | 4.9 (5.4) | 4.4 (4.8) | 3.4 (6.4) | 3.5 (3.7) |
| of that, on the event loop | 3.5 | 3.2 | 2.4 | 1.5 |
| a neighbour's cache | 1.25 (1.4) | 1.24 (1.4) | 0.65 (0.8) | 0.71 |

**Writes.** A chunk is written if this worker is its home, if it has neighbours, or when it leaves memory. It used to be written in the next pause too. The price is that a restarted worker
fetches more, and that a job writes what it evicts of an earlier job's chunks, at 0.4 s a gigabyte.

**Hashes.** Every chunk was counted and checksummed on arrival, in a thread of its own. That now happens when a check first reads it, followed by one more BLAKE3. A chunk that no check reads saves 0.15 s a gigabyte,
and the others cost the same. It is also stricter, since the checksum used to be taken after the digest, and would have vouched for a bit that flipped in between.

**Looks.** Each tile tried to link its chunks from every neighbour, though they were in memory. A home read the whole chunk that it was offered, and threw it away. Neighbours were listed only every ten seconds,
so the first jobs after a start fetched what they could have linked. The poll of a neighbour's notices stays, since it runs only while a chunk is on its way, and a paused neighbour must be noticed.

**Huge pages** for the heap (`glibc.malloc.hugetlb`) make a fresh gigabyte cost 0.06 s instead of 0.65. [An earlier trial](lookups-in-a-resident-panel.md) found the opposite, and both are right.
This host takes free huge pages back, and then one costs 1.2 to 3.5 s a gigabyte. Those are the worst runs above, four in 24. On average they still saved about 0.4, and a machine that keeps its memory has only the gain.

**Mapping a neighbour's file** was not built. It would cost 0.07 where reading into huge pages costs 0.09. And a file that was damaged after it was hashed would then spoil the products of every worker on the machine.

## The race of transports

`experiments/transport/race.py`, with a competing Python thread in each process. CPU-seconds for a gigabyte at both ends, and in brackets on the two event loops. Medians of three.

| server / client | TLS, 2 MiB | TLS, 8 MiB | TLS, 2 MiB sent | plain, 2 MiB |
| --- | --- | --- | --- | --- |
| aiohttp / aiohttp | 2.71 (1.26, 1.32) | 2.39 | 2.77 (1.35, 1.29) | 1.24 (0.55, 0.60) |
| aiohttp / a bare protocol of our own | 2.38 (1.26, 0.98) | 1.97 | 2.59 | 0.72 |
| **aiohttp / pyqwest** | 2.22 (1.19, 0.33) | 1.82 | 2.47 (1.43, 0.13) | 1.29 (0.47, 0.35) |
| granian / pyqwest | 1.88 (0.14, 0.36) | 1.42 | 1.68 (0.06, 0.10) | 1.30 |

- **granian is the cheapest, and fails `Listener`'s bounds.** With 1,024 descriptors and 1,500 silent connections, it used all the descriptors and served nobody in 25 s, whatever its `backpressure`.
  `Listener` used 271, and served a new caller in 4 s. It would also have needed a second port. So it was not put into the real system.
- **pyqwest is kept, as the client of the same server.** Nothing changes on the wire, so workers of both versions work together. It adds two threads and 12 MB to a process.
  In one cluster that switched clients between rounds, a gigabyte cost 3.9 to 5.7 with it, and 4.7 to 9.1 without. Plain pieces and uploads showed no difference.
  Its main gains are the event loop's time, and R33.
- **Small requests stay with aiohttp.** They cost 0.21 ms there and 0.32 with pyqwest. And pyqwest ends a request that is given up with TLS's closing alert, which a probe must not send ([N1640](bugs/N1640-an-abandoned-request-says-farewell.md)).
- **Its traps.** It always tests the host's name, so every peer is called `localhost` at its own address. It obeys `HTTPS_PROXY` unless it is given a proxy with an exception. It keeps two idle connections by default.
- **Filling the final buffer under aiohttp** saved nothing at first, because the whole chunk had been read before the reader woke. With a small read buffer it saved a tenth. The patch is in `experiments/transport`.
- **rtls,** which stands in for `ssl` and would have served both ends, tied with it: 2.53 against 2.33 at 2 MiB, and 1.87 against 2.02 at 8. Its faster cipher is lost in more copies.
- **Smaller writes** than a megabyte were no cheaper.

**The curve.** This machine's OpenSSL prefers P-384. Naming P-256 cut a handshake from 3.9 + 4.3 ms to 1.1 + 1.5. A caller that names none still connects, with one more round trip.
We expected that to end R33, and it did not. A named curve also rules out the hybrid key exchange of OpenSSL 3.5 between a pool's nodes.

## Several chunks for each request: not built

They were [built later](chunks-off-the-event-loop.md), without new homes.

The race's 8 MiB column bounds the gain on an idle machine at 0.3 to 0.4 s a gigabyte. On a busy one it may be 1, by sparing wake-ups. But a chunk's homes follow from its digest, so on 600 workers hardly two of a task's chunks share one.
It would pay only in a small pool on several machines, or after homes are given to runs of chunks. That is the next thing to try, and it must keep the homes of stored cohorts and of earlier workers.

## What a testing model found

**A chunk that left memory began its time again.** Since chunks are written only when they are evicted, another job could put a deleted cohort on the disk for a second `policy.erase_within_s`.
The file now takes the time of the chunk's last use, so it also expires by that after a restart.

A request that is given up while its body still waits in the client keeps its connection for 30 s. That took a body of 20 MB on loopback, where a chunk has 2, so it was left.
