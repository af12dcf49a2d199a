# The pool at its limit

## The questions, written before the machines were borrowed

One machine has no links between its workers, no racks and no link to its client. [The second series](where-the-time-goes.md) found that the pool's losses lie there.

On twelve machines of eight cores, with two for the service and one client, and each candidate in turn with its parent:

1. Under three times the pool's capacity, what do small jobs' tasks wait for? Does a remedy keep the pool's rate of work?
2. On racks of eight and four machines, is mixed traffic as quick as in 5be2bace once checks may stay in their maker's rack?
3. With TLS and Ceph, how fast does a worker fetch while it computes, and how fast does the client read? What does each change to those paths gain by itself?
4. Do the new paths give right answers while machines are cut off, paused or killed at full load?

On the target's pool, once, after the last change:

5. How long do the million and the dense table take, also with a rack lost, and where does the time go?
6. On 600 one-core workers with 5% impaired, is the p99 worse than that of 5be2bace on the same machines?
