# Workers outlive their head

**The problem.** Once [calls no longer passed through the head](calling-the-workers-directly.md), jobs ran on when it died, but only for a while.
Ray ends a node a minute after it has lost its head. And each node restarted its workers as soon as it saw a new head, so all did within two seconds.
That is the same outage of five to ten seconds, a little later, and all work under way was lost with it.

## The options

| option | why not |
| --- | --- |
| Ray's own recovery, with the head's state in Redis or on disk | a head would no longer be a node that may lose its disk, and a standby needs that state too |
| workers as the supervisor's children, and not actors | an operator's own Ray would then need a second way to run them |
| a thin actor that adopts a worker's process | one more process for each worker, and Ray could no longer restart the one that matters |
| never join the new head until a worker dies | the first death would restart its whole node, at a moment that nobody chose. And a restored ledger would never hear of these workers |
| **join it at a quiet moment, a few nodes at a time** | chosen |

Two of Ray's settings let a node live without its head. The coordinators go on calling its workers, which the ledger lists, so even a coordinator that starts meanwhile finds them.
The node moves when it uses under half a core for each worker, or after five minutes, and only once the new driver has given it a turn. There is one turn for each eight nodes that have joined.
CPU is the measure because it is the work that would be lost, and the supervisor can read it without asking the workers.
If one of its workers has ended, it moves at once, since nobody else would start that again.

We did not drain the workers first. The scheduler takes a draining worker's tasks away at once, and it notices a killed one just as soon, since its connection ends.

## What went wrong

**A raylet without its head spins once a new head has the same address.** It is turned away, asks again at once, and logs each try. That took 0.67 of a core on the node, and as much on the head,
for each node. Our first trial did not show it, because its nodes had two workers, and so counted as quiet below one core. A test with one worker a node then waited the whole five minutes, busy with nothing but this.
With 75 nodes the new head would have drowned. Ray has no setting for the pause. The supervisor now stops such a raylet with SIGSTOP: it is of no more use, and the actors only need it to exist.
Another port for each start of the head would have done too, but a wiped head does not know which it had.

## What it gives

The longest wait of a small job, until read, at two jobs a second, a fifth of them with an upload:

| replicated, 8 workers on 4 nodes | 9484253, two earlier runs | now, one run |
| --- | --- | --- |
| no fault | 0.5 s | 0.4 s |
| the head killed | 12.1, 10.4 | 0.5 |
| the head frozen | 26.3, 18.5 | 0.4 |

Each fault lasted 15 s, with about 35 jobs.

With a single head and three nodes, it was 0.5 s while the head was dead for 75 s (151 jobs), and 0.7 s while all nodes moved to its successor (81 jobs). A node's move took 5 to 6 s.

**Left.** In a pool of only two machines, each move leaves one, so jobs that arrive then wait for those 5 to 6 s. Avoiding it would take a second set of Ray's ports for each node.
