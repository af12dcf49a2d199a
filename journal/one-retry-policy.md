# One policy for timeouts, retries and hedging

This replaces [the restraints for a busy store](a-busy-store.md) and the limits of [the client's race](client-failover.md). 3f03ce4 has both.
The store's client has since [retried silent requests sooner](landing-the-second-design.md#options-for-the-client).

**The problem.** After a power cut under load, the stores received 116 GB where 16 were due. With 110 readers, 46% of the bytes sent went
unused, and reads failed. Hedging was written five times. Each copy slowed down the extra attempts of one request, but none bounded them
over all requests, and a failed write sent its whole body again every second.

**The policy** is `net/policy.py`. One small class decides when a request makes its next attempt, and two short loops run it, from threads or from asyncio.

| rule | why |
| --- | --- |
| A backup goes out after three times the usual latency, and the first attempt stays open. | No timeout is right for both a frozen server and a slow one. |
| Backups and retries each take a token from a bucket. Successes refill them, by 5% and 10%, and so does time, slowly. | Failure alone cannot raise the load. |
| A request without a token waits. It does not fail. | An outage may cost time, but no job. |
| A backup that wins promptly gets its token back, and the silent endpoint cools down. Others that wait there then move on for free. | It has shown that one endpoint is frozen, and that the rest have room. A plain budget would pass a frozen endpoint for only 5% of requests. |
| An attempt that never connected costs no token. | It added no load, and failing over from a dead server must be immediate. |
| The timeout counts from the last byte. | A slow transfer that is given up is waste twice over. |
| At most 16 requests of a kind are in flight, and those that wait for a token keep their place. | New work backs up behind the failures instead of joining them. |

The store's client adds three rules, because its requests are large. A write first reads its key, and sends nothing if the object is there.
That costs a round trip, and is also what stops a faulty writer from replacing a sound object. After a failure it writes one byte before
it sends a body. And a backup whose own read was slow waits while another attempt is sending.

## Measured

Against a fake S3 whose endpoints share one slow disk (`tests/net/test_overload.py`), in multiples of the bytes due, two runs each. The old
client was set to write one copy.

| | 3f03ce4 | now |
| --- | --- | --- |
| 30 writers, 6 endpoints that refuse every write for 4 s | 7.5, 7.3 | 1.20, 1.20 |
| the same with one endpoint | 2.6, 2.6 | 1.20, 1.20 |
| 12 readers that saturate it | 1.50, 1.50 | 1.04, 1.08 |
| five workers write the same tile in turn (one run) | 5 | 1 |
| a read that takes longer than its timeout (one run) | fails | succeeds |

The 0.20 is the three writes in fifteen that were under way when the store failed.

On a real cluster (`benchmarks/store_traffic.py`: 16 workers on twelve busy cores, one SeaweedFS, 741 MB of tiles), single runs. They were made
while each decoder still wrote its tile to the store itself. Bytes are counted when a write begins, so one that was cut short counts in full.

| | before the last rule | with it | decode tasks for each tile |
| --- | --- | --- | --- |
| healthy | 1.15 | 1.07 | 1.04 |
| ledger, store and coordinator killed for 20 s | 1.33 | 1.27 | 1.03 |
| store frozen for 20 s | 1.69 | 1.43 | 1.41 |
| store frozen for 40 s, twice the tiles | | 1.49 | 1.53 |

With `--replicated`, 12 workers and grid codes, two runs that killed every ledger, etcd, store and coordinator sent 1.25 and 1.22 times what was due.
Killing processes on one machine is milder than a power cut, which also leaves connections open but dead.

**The scheduler's second attempts** were what remained after a freeze. At most three workers had one tile at once, and a later one found the
tile stored. So they could triple the writes of the tiles that were open during the freeze, and no more.

## Wrong guesses

- We expected the budget to be enough. But an attempt and its backups that sit out a freeze together all wake together, and each sent
  the body. The fake store hid this at first, because its probes queued behind the bodies.
- The usual latency was first learnt from the raw times. Requests that had sat out a pause of 40 s would then have put off every backup for
  two minutes. A sample now counts for at most twice the delay that held when it began.

## Not built, and what is worse now

- An adaptive limit on requests in flight, as TCP has, and a circuit breaker. Waiting for a token while holding a place has much the same effect.
- The old client tried a suspect node again *beside* the others, at no cost in time. Now a frozen endpoint costs each process one hedge
  delay whenever its cool-down ends: every 10 s for a worker.
- obstore cannot report the progress of a write. A write is therefore given its timeout plus the time that it takes at 62.5 kB/s.
- A replicated store that answers 500 for an object may only have lost sight of its replicas. So only a lone bundled node's lasting error counts as rot.
  If a replicated store loses every copy of a tile and answers 500, readers get `Unavailable`, and the tile is not computed again.
