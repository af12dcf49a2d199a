# A slow store node, and a store that is slow everywhere

*Replaced by [one retry policy](one-retry-policy.md).*

The two look alike from one request, and want opposite things: ask elsewhere at once, or do not ask elsewhere at all.

## One slow node

`benchmarks/store.py --nodes 4` has 32 clients, each learning by itself, write a chunk that another then reads. With objects of 500 kB and
the nodes' folders in memory (on the shared disk, its stalls hid everything), in ms, one run each:

| one node | before: median, p90, p99 | after |
| --- | --- | --- |
| healthy | 25, 35, 58 | 27, 39, 58 |
| slowed tenfold | 40, 442, 1,379 | 29, 96, 211 |
| frozen | 30, 560, 690 | 28, 56, 236 |

With all changes below, and old and new side by side on two cores each, everything was slower: p99 280, 1,401 and 2,055 before, and 240, 499 and 958 after.

A client had passed a silent node over for 5 s and then waited for it again, and a worker often makes only one request in that time. Now a node stays a suspect
until it answers, and is tried again *beside* the others. And a request that lacks only one answer moves on after twice the usual time instead of
0.2 s and four times that, as long as it does so in at most one request in twenty. A PUT sent 2.11 copies instead of 2.08, and 2.03 instead of 2.00 in bulk.

## All slow

On 44 one-core store nodes, 32 uploads at once confirmed nothing in four minutes, and the store stayed saturated after the clients had gone. Trials
with three or four nodes could not show this, since there is nobody else to ask.

| what made it worse | now |
| --- | --- |
| a late request went to one more node every 0.4 s, up to all 44 | with more than two late, the next is asked only after their number squared times the patience |
| a late read searched every node, and since the change above a suspect holder came last of all | suspects move only within the first few places, and a search beyond these waits |
| the researcher's client did the same | each further try waits three times as long |
| volume servers queued 1 GB, for writers that had long gone | an intake passes on eight writes at once; the rest wait in it, and are dropped if their writer leaves |
| the probe queued behind them, so busy nodes were restarted as wedged | the probe has no queue, and a node that stores anything is not wedged |
| a staged chunk was missing after 5 s, so the cohort was sent again | only if its node does not answer at all |
| every node asked every other for its status every 2 s | six questions a second for each node |

A quick 503 was the obvious way to shed load, but the writer has sent the body by then and will send it again. So beyond 128 MiB an intake leaves bodies
unread, which costs nothing, and refuses only after 20 s. It reads a body whole before the write gets its turn, or eight frozen writers would stop it.

Twelve nodes on one core, 100 new clients, 400 objects of 2 MB written and read all at once, in turn, three runs each:

| | requests for a PUT (2 are due) | for a GET | all done after |
| --- | --- | --- | --- |
| before | 10.6, 8.4, 7.5 | 6.8, 3.4, 3.1 | 40, 43, 42 s |
| after | 5.0, 4.7, 5.3 | 2.4, 1.9, 2.0 | 32, 36, 38 s |

So it is bounded, not ideal: a client that has learnt nothing yet still asks two or three nodes too many. That trial did not collapse even before, and
does not show that the 44 nodes would now recover. Later, 46 two-core nodes [came through 1,000 jobs in 40 s](the-tail-at-600-workers.md) with these bounds.
