# Where encoding happens

**The problem.** The textbook has a master encode the shares and send one pair to each worker. A share of a
200,000 x 60,000 cohort at p = 16 has 750 million entries, at two bytes for each of two primes 3 GB: as large as
the whole cohort packed at two bits. For 300 workers and two cohorts one machine would send 1.8 TB.

**Options**, by arithmetic; only the last was built.

| who encodes | bytes to each worker | trouble |
| --- | --- | --- |
| the client or a coordinator | 6 GB, all different | one sender; nothing can be cached or passed on |
| a layer of encoding workers | 6 GB, all different | a second set of stragglers, with no code to cover them |
| **each worker for itself** | 6 GB, the same for all | encoding is repeated for every stripe |

Only in the last do all workers want the same bytes. So they can pass them on along trees, keep them for the next
job whatever its code, and check them by their hashes; and any worker can take over any point.

**Shares are never stored.** The kernel builds them a slab of markers at a time from packed rows. Keeping a share
between stripes would save the repeated encoding, but it would need a cache for each (cohort, code, point, prime).
Instead the planner makes stripes large enough that encoding is a small part: it grows with a tile's sides, and
multiplying with its area.

**Trees.** For each chunk the crew is ordered by a hash of the worker's and the chunk's names, with 12 children a
parent. We first meant to rotate each job's roster, but two jobs could then have two workers wait for each other
for the same chunk; one order for all jobs rules that out. A parent that is still fetching says so four times a
second, so that silence for 0.7 s means frozen, and a child goes to its grandparent without the wait cascading.
If the root is frozen its children ask the second and third in the order before the store.

**Cache files are read and hashed, not mapped.** Mapping saves a copy, but a file that is damaged afterwards gives
wrong replies from a sound worker, and one that is cut short kills the process.
