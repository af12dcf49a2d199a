# A whole machine is lost

**The problem.** An institute with eight large machines has none to spare for the store, the ledger and the coordinators. So one fault takes a
gateway, a disk of Ceph and an eighth of the workers, and perhaps the ledger's primary, a job's owner and a monitor too. Each failover had been timed alone.
The aim is that a command of half a minute or more takes at most 1.3 times as long.

`benchmarks/lost_machine.py` measures it, with a network namespace for each machine.
