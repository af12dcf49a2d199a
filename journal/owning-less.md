# How much code starts, connects and stores

**The problem.** At `3f03ce4`, `launch/`, `mesh/` and `store/` had 6,050 lines. With stock Ray, HTTP and a stock store, the target was under 4,000.
**It was missed by 1,200 lines.** What is counted is every line, blank ones and comments too, of `ops/` without `ops/backup/`, and of `engine/`, `net/` and `store/`.

| | `ops/` | `ops/postgres_ha/` | `engine/` | `net/` | `store/` | all |
| --- | --- | --- | --- | --- | --- | --- |
| `39cfc5a`, when the three replacements were in | 2,620 | 649 | 709 | 612 | 388 | 4,978 |
| `9f702c0`, with the archive, compression and the guard for Ceph | 2,677 | 649 | 734 | 645 | 520 | 5,225 |
| first pass: what was dead or written twice | 2,692 | 607 | 734 | 644 | 514 | 5,191 |
| the bugs that the reading found | 2,706 | 607 | 739 | 644 | 514 | 5,210 |
| second pass: special cases in the store node and in `up` | 2,697 | 607 | 739 | 644 | 514 | 5,201 |

One file of 42 lines moved from the second column to the first, because the store now uses it too.

## What went

We expected several hundred lines of repetition, since the parts were written side by side. A search for repeated runs of four lines within each folder found
only one list of keyword arguments. `vulture` found one unused constant. Reading all of it found a little more:

- three tests of whether a port listens, two of whether an address can be bound, and two ways to lock a folder;
- the store's inner authority, which was a copy of the ledger's;
- `Store.prefixes`, the reissuing of a certificate from a saved authority, and a class for the doctor's findings;
- three places where a lone store node pretended to have compared its copies.

The reading was worth more for [its bugs](bugs.md) than for its lines.

## Libraries that could have taken over

The first two were tried briefly. The others were judged by reading, and the savings are estimates.

| ours | instead | saves | why not |
| --- | --- | --- | --- |
| certificates | trustme | 35 | It is made for tests, cannot derive an authority from a seed, and refuses a host named `node_1`. |
| signed upload URLs | botocore | 20 | It took 71 µs a URL against 6, on the coordinator's event loop, and has 33 MB. The tests also use it as a signer that is independent of ours. |
| the attribute for synchronous folders | `chattr`, `lsattr` | 25 | Surviving a power cut would depend on e2fsprogs being installed. |
| the log's format | python-json-logger | 15 | It is too little for another dependency. Rotation of our own logs is already the standard library's. |
| `children.py` | supervisord, systemd | 250 | A node must be one process tree that runs as any user, under Slurm too, and that ends with its parent. The order of restarts would stay ours. |
| the store's upkeep | the SeaweedFS master's maintenance scripts | 110 | They run on a timer of minutes, and do not tell a node when it holds its share again. |
| `net/policy.py` | tenacity, obstore's retries | 100 | Neither hedges or has a budget, which is what [stops a write storm](one-retry-policy.md). |

All seven together would have left about 4,650 lines.

## Why the rest stays

| part | lines | what would go with it |
| --- | --- | --- |
| PostgreSQL, Patroni and etcd | 1,032 | the bundled ledger, and failing over without losing a commit when a node returns on an old or empty disk |
| the driver and the actors | 739 | keeping the coordinators' secrets [off Ray's nodes](stock-ray.md) |
| `up`, `init`, `doctor` | 670 | the commands themselves |
| SeaweedFS's processes and upkeep | 649 | the bundled store |
| HTTP, TLS and the retry policy | 644 | |
| child processes, ports, locks and logs | 539 | |
| the S3 client | 514 | |
| the supervisors of heads, workers and coordinators | 414 | rejoining Ray, and moving to a standby head |

The target assumed that a stock system needs little more than a command line. In fact the bundled ledger and store take 1,681 lines, mostly to keep our promises where
the stock systems do not. A kinmul that required an operator's own PostgreSQL and S3 would have about 3,500. That is the one way to the target that we see, and it would
give up `kinmul up` on a bare machine.
