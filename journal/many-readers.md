# Downloads share the store's streams

The shares described here have since been replaced by [counting reads at the gateway](one-download.md).

**The problem.** With 110 readers of two large tables, `3f03ce4` sent 46% of its bytes for nothing, and reads failed. [One retry policy](one-retry-policy.md) has since bounded the backups,
but each reader still opened 16 streams. That is 1,760 requests in the store's queues, and an upload's chunk waits behind its share of them.

| option | why not |
| --- | --- |
| each client narrows when its latency rises | it cannot tell a busy store from its own slow link, and the first to come keeps the most |
| a queue of readers | some would get nothing for minutes |
| narrow downloads while somebody uploads | a small upload is over before a reader hears of it |
| **the coordinator gives each download a share of a fixed number of streams** | chosen |

A download renews its share every 2 s, with its next URLs. It always gets one stream, so more readers than `policy.read_streams` do lengthen the queues. A read of up to 16 tiles is not limited.
Each coordinator divides its own part, so shares are unequal when few readers fall unevenly on them.

**Measured** by `benchmarks.readers`: two tables of 20,000², 12 s, three store nodes that shared one core, on a machine with a load of 50 to 105. One run each, so these show faults and not speeds.
No reader failed, and no entry was wrong.

| MB/s together; longest wait for a tile | 12 readers | 110 readers |
| --- | --- | --- |
| archived, first attempt | 168; 12 s | 91; 47 s |
| archived, now | 259; 2.6 s | 231; 15 s |
| just done, first attempt | 9; 15 s | 37; 45 s |
| just done, now | 14; 13 s | 33; 51 s |

1. **The limit was unfair.** A thread that had just used the one stream took it again before a waiting one woke. Tiles are handed over in order, so the first could come after 32 later ones.
   Streams now go in order of arrival.
2. **A busy archive looked like an outage.** A reader whose tile was not archived within 10 s was refused, warned that no coordinator answers, and would have given up after 75 s.
   It is now told to ask again, as long as any tile of its table has been archived meanwhile.

A table that is only done is read no faster than the store takes it, which on that one core was slow. Serving readers from the workers would remove this, but researchers may be unable to reach them.
