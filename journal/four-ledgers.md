# Four ledgers

**Problem.** After a power cut, two of three ledger nodes elect nobody, and [no rule can let them](two-ledgers-after-a-power-cut.md) ([N1380](bugs/N1380-two-ledger-nodes-wait-for-the-third.md)). That is the moment at which a machine most often stays dead.

Let N nodes confirm a commit on W disks, and elect with R votes. One old disk demands W + R ≥ N + 2. One dead machine demands that neither is above N − 1. So N is at least 4, with W = R = 3. The rules in `promotion.py` gave those numbers already, but nobody had run four nodes.

## What the second acknowledgement costs

`benchmarks/acknowledgements.py`, four runs of each in turn, on a quiet machine of 32 cores. All nodes share its disk, so the fourth also competes for that. On separate machines a commit waits for the second of three standbys in place of the first of two. That was not measured.

| | three nodes | four nodes |
| --- | --- | --- |
| one client's commit, median | 1.08 to 1.14 ms | 1.16 to 1.35 ms |
| its 99th percentile | 3.4 to 3.9 ms | 4.2 to 4.4 ms |
| commits a second, of 16 clients | 2,040 to 2,380 | 1,880 to 2,040 |

So a commit takes about 0.17 ms longer, or 15%. Four nodes outlive no more simultaneous faults than three: with two away, both stop. And with one standby dead, every commit waits for the slower of the two that are left.

## How soon the service returns

`tests/history/test_power_cut.py` has four ledgers, four store nodes and all other roles under load. It stops every process at one moment, kills them, and starts all but one machine's. Unsynced writes survive that, so it shows the rules and not the syncs. The host was shared, at a load of 60 to 85 on 32 cores.

| the dead machine held | seconds until a job was accepted |
| --- | --- |
| a ledger, etcd, a head, and a store node with a monitor | 35 |
| a ledger, etcd, a coordinator, and a store node with a monitor | 30 |
| a ledger, a coordinator, and a store node without a monitor | 16 |

Each is one run. A machine's own boot comes on top. These runs were made before [stamps](a-store-without-one-node.md#stamps-replace-an-assumption). Ten random schedules of `test_random_faults.py`, run once on four nodes, lost no commit.

### When the machines do not fail together

A testing model followed the manual on four network namespaces, with TLS, the firewall rules and a second account for heads and workers. Two clients uploaded and multiplied throughout. The machines
lost their power one after another, and all but one returned. Each row is one run, at a load of 60 to 110.

| store nodes | seconds between the cuts | the dead machine failed | seconds until a job was accepted |
| --- | --- | --- | --- |
| three | 4 | first | 31 |
| three | 4 | last | 28 |
| four | 4 | last | none in 130; then 17 after the dead machine had started |
| four | 25 | second | none in 130; then 27 after the dead machine had started |

The last two rows are [the stated limit](../docs/store.md#when-all-nodes-were-down) of a store that had lost another node before. Four seconds are enough to meet it, so machines on separate batteries will.
The ledger had returned in 9 s in the third row. No confirmed cohort or job was lost: 254 jobs were read again with three store nodes, and 219 with four.

The cluster with three store nodes was made by 5be2bace with three ledgers. It was upgraded node by node and given its fourth ledger under load, and no call failed once the coordinators were upgraded.

## etcd stays at three

Four etcd nodes outlive one fault, as three do, and a new cluster would need three founders in place of two. The ledger's safety rests on nothing in etcd, so it needs no fourth vote against an old disk. Three also means that growing the ledger does not touch etcd.

## Growing from three to four

Nodes read their list of ledgers when they start, so for a while some list three and some four. A commit of a primary that lists four is safe under either rule of election. An election among the first three is safe after either kind of commit. The danger is a commit on two disks, followed by an election that counts the fourth node.

| option | verdict |
| --- | --- |
| stop all, change all, start all | Not enough by itself. The empty fourth node votes, and with one old disk and one late node the last commits are gone. |
| only the manual's order: the fourth starts last | Sound if obeyed. But systemd starts a node as soon as it is installed, and a loss would be silent. |
| keep the list of members in the ledger, as Raft does | Every supervisor needs the list before there is a ledger. |
| three small rules in `growing.py` | Chosen. No order of restarts is unsafe. |

Our first guess was that the fourth need only wait for a primary that lists it. But the two others may still list three, and elect one of themselves afterwards. Our second was to wait for all three. Then a replaced fourth disk could not be filled while another node is dead. So it waits for two, the primary among them, and a node with the shorter list is never elected with the vote of one that has the longer.

`tests/integrity/test_four_ledgers.py` plays the real rules, with one change, one bad disk at a time and up to three elections. The operator may give any node the longer list at any restart.

| rules | states | loses a commit |
| --- | --- | --- |
| all three | 751,506 | no |
| the empty fourth node votes | | yes, after 5,651 |
| it copies from any primary | | yes, after 25,980 |
| it waits only for the primary | | yes, after 650,798 |
| a node with the shorter list may be elected | | yes, after 623,096 |

The first model did not end in eight minutes. Restarting a node in the same step in which it goes down made it small enough.

The history test plays the manual's steps under load. While the ledgers restarted, no job was done for up to 25 s on the busy host. We also played them once on three nodes that 5be2bace had made and was running: an upgrade, the growth and a power cut lost none of 747 commits.

The price: the last of four nodes has no vote on a brand-new disk. That matters only beside a second fault.
