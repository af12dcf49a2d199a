# Who multiplies which stripe

*Replaced by [a tile goes from worker to worker](a-tile-goes-from-worker-to-worker.md).*

**The problem.** In the textbook all N workers answer every stripe and the slowest N − pq are thrown away. That
wastes 12 to 25% when nobody straggles, and it helps not at all once more than N − pq are lost.

**What we built** (`scheduling/stripes.py`) hands out (stripe, point) as workers come free:

1. A worker takes the first stripe that still lacks replies, at its own point. If pq others are on it already, it
   starts the next. So in mid-job nobody repeats anybody, and a worker twice as fast answers twice as many stripes.
2. A task that takes twice the job's median, plus 0.3 s, goes on, but is no longer counted on.
3. A worker that would idle borrows the point of one that is lost or behind. This is why a job survives any number
   of losses short of all but two, and why 45 frozen of 300 is no special case.
4. When nothing new is left, the idle join the open stripes, which end with their fastest pq.

**The kernel then spoiled rule 1 for spares.** We had planned for spare points at twice the price of raw ones. The
kernel came out four times faster than a byte product on raw genotypes, by skipping zeros, and no faster on coded
shares, which have none. A spare's task takes 8.4 times a raw one's. With T for a raw task:

| covering a straggler | done after |
| --- | --- |
| a coded spare, begun together with the others | 8.4 T |
| noticing, and having another worker take the raw point | 3 T + 0.3 s, and fetching its block |

So for all but tiny tasks, a coded reply that starts with its stripe is slower than plain speculation. It wins only if
it starts *earlier*. And a straggler costs time only at a job's end; before that there is other work. Hence spares
begin with the job's last stripes, so that their replies are waiting when the raw workers get there, and after that
they borrow raw points. [race-of-the-codes.md](race-of-the-codes.md) has this against the alternatives.

Said plainly: under the default code, stragglers in mid-job are passed by moving raw points, and the coded replies
insure the end. Under a named code such as 16 x 16 of 300, where points cost much the same, rule 1 holds throughout.

**One core a task.** Splitting a task over a worker's cores would encode its shares several times, or need slabs of
markers summed afterwards. A worker instead runs as many tasks as it has cores, and one more waits with its inputs
being fetched.

**Orders are states, not commands.** Each call carries all that the coordinator wants of that worker, and the answer
all that is finished of it. Cancelling, releasing replies, retrying and a thawed worker's backlog then need no code of
their own: what is not in the latest orders is dropped. At most two calls are out to a worker. New orders make it
answer the old call at once, which doubles as a probe: a frozen worker is known within a second of being wanted.

**Fair shares** are one number fixed at acceptance (`scheduling/fairness.py`), because coordinators do not talk to each
other and workers serve several. A queue for each researcher on each worker would be fairer from moment to moment, but
different workers would serve a job at different times, and a stripe ends only with its pq-th reply.

**Takeover.** A lease is 5 s and is renewed every second. In three freezes and three kills of a running job's owner
(`benchmarks/takeover.py`, a busy machine), another coordinator had the job after 4.3 to 5.2 s, kept every committed
stripe, and had committed the next after 5.0 to 6.2 s. Replies of the old epoch are thrown away rather than adopted:
they are a second or two of work, and no decode then has two epochs to tell apart.
