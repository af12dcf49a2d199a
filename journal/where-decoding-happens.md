# Where decoding happens

*Replaced by [a tile goes from worker to worker](a-tile-goes-from-worker-to-worker.md).*

**The problem.** The replies are as large as the table: 160 GB for the largest job. No one process can take them
in, and whoever decodes can straggle like anyone else.

**Options**, by arithmetic; only the last was built.

| decoder | trouble |
| --- | --- |
| the coordinator or the client | 160 GB through one link |
| replies go to the store, and anyone decodes | the store takes twice the bytes, at 9 CPU seconds a GB, and it is the part that stalls worst |
| one worker for each stripe | at 16 x 16 a stripe worth encoding is 16,000 rows square: 1 GB of replies and 1 GB of table in one worker, and seconds of it at the job's end |
| **one worker for each chunk** | many small messages: 256 of 16 to 64 KB a chunk |

So the unit of multiplying (a stripe) and of decoding (a chunk) are different, and each is sized for its own needs.
The small messages are why workers talk over [lanes](lanes.md).

**The decoder pulls.** If makers pushed their replies, they would have to know the decoder in advance, and a frozen
decoder would leave a queue on every one of them. With pulling, replies stay with their makers until the stripe is
checked, a second decoder needs nothing but the list of holders, and nothing is ever sent that was not asked for.

**When a holder is silent** the decoder asks any further holders, and otherwise reports who failed it. The stripe
is then reopened for another point. A decoder that blames most of the holders at once is not believed the first
time, since it is more likely cut off itself.
