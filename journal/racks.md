# Wrong together, and lost together

**The problem.** "The machine, unless there is only one" was written five times, and stood for two things: who may check a tile, and where its second copy lies. A table was done once it lay on two machines,
which could share a power strip. A chunk's homes ignored even machines.

**What was built.** `planning/topology.py` has both notions. The *machine* alone decides what is accepted. The *rack* decides only where things go, and when a table is done.

| what | rule |
| --- | --- |
| the commit | a segment counts once its holders are in two racks. Otherwise the job waits until the store has it, as it always has on one machine |
| checkers | come from another rack than the maker's while the job knows of one. Failing that, any independent machine checks. Long jobs [now differ](checks-and-copies.md) |
| a group's points | each member in a rack makes that rack less welcome, and a spare counts for 1.5. With three racks, none has over two of six |
| homes | the racks take turns among a chunk's best 32 workers. A machine without a rack is one, so homes now avoid sharing a machine too |
| PCA | leaders and holders are taken from a list in which machines and racks take turns |

| not chosen | why |
| --- | --- |
| the rack as the domain of checks too | a pool with one live rack could check nothing |
| a third copy, sent to another rack after the check | a transfer and a sync more, for what the choice of the checker gives free. It came later after all, for [N1136](bugs/N1136-last-tiles-stay-in-one-rack.md) and then for [racks of unequal size](checks-and-copies.md) |
| two machines are enough where the pool has one rack | "done" would mean less just after a rack is lost. An operator who wants that names no rack |

**Failed.** A penalty of 1.1 for each member in a rack, with a spare counting double, put three of six into one of three racks: two grid members then cost as much as one spare, and the hash decided.

**The test** (`tests/archive/test_racks.py`) makes tables while the store is down, wipes one of two racks, and reads them while no worker may multiply. The last rack then computes a job, which ends only when the store is back.
Its first version hung, on a table that reused an archived one and so did need the store.

**Left.** On an operator's own Ray all workers share one configuration, so each machine is a rack. With two racks, a lost one takes three of a group's six, which the code cannot make up for: those points are repeated.
