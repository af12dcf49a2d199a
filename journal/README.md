# Journal

One file for each key decision: the problem, the options with their numbers, what failed, and why the choice fell as it
did. Figures are those of the time of writing, often from a busy machine. [Bugs](bugs.md) lists what fault tests,
fuzzing and reading found.

## The code and its arithmetic

- [Field size and evaluation points](field-and-points.md)
- [Where encoding happens](where-encoding-happens.md)
- [Where decoding happens](where-decoding-happens.md)
- [The check](the-check.md)
- [Multiplying genotypes by genotypes](multiplying-genotypes.md)
- [The price of coded products, and of the chores around them](the-price-of-coded-products.md)
- [The race of the codes](race-of-the-codes.md)
- [The race again, on separate machines](race-on-separate-machines.md)
- [Making A·Aᵀ take half the time](half-a-table.md)
- [The first whole version, and the gain since](first-whole-version.md)

## Scheduling and moving bytes

- [The cost model](cost-model.md)
- [Who multiplies which stripe](who-multiplies-what.md)
- [When multiplying became cheap, bytes became the job](teams-and-bytes.md)
- [Jobs that share the pool must not be planned as if alone](jobs-that-share-the-pool.md)
- [What sets the tail at 600 workers](the-tail-at-600-workers.md)
- [Workers talk to each other over TCP, not through Ray](lanes.md)
- [Orders take lanes too](orders-take-lanes.md)
- [A flood of submissions](a-flood-of-submissions.md)

## Nodes

- [The weight of a node](the-weight-of-a-node.md)
- [A head that holds nothing](a-head-that-holds-nothing.md)
- [A worker comes back](a-worker-comes-back.md)

## The ledger and the store

- [Every ledger call is one message](one-message-transactions.md)
- [Which standby of the ledger may be promoted](promoting-a-standby.md)
- [etcd never starts from its disk](etcd-forgets-its-disk.md)
- [Independent store nodes, and two copies written by the client](store-of-independent-nodes.md)
- [Making the store survive a power cut, and what a write costs](store-durability-and-cost.md)
- [Garbage goes only where there is a grave](collecting-garbage.md)
- [Writes go beside SeaweedFS's S3 gateway](writes-beside-the-gateway.md)
- [A slow store node, and a store that is slow everywhere](a-busy-store.md)
- [Erasing bytes that have lost their name](bytes-without-a-name.md)
- [Backups without stopping the service](backups.md)

## The researcher's side

- [The client races servers instead of timing them out](client-failover.md)
- [The client holds a few chunks, whatever the size](client-streaming.md)
- [Reading files that are stored marker by marker](reading-marker-major-files.md)
- [Damaged genotype files](damaged-genotype-files.md)
- [Kinship as plink2 gives it](kinship-as-plink2-gives-it.md)
- [The browser makes the heat map](the-heat-map.md)

## Measuring and testing

- [How the benchmarks make data, check answers and treat Dask](benchmark-method.md)
- [Why some runs took twice as long](slow-runs.md)
- [Testing the promises from outside](testing-the-promises-from-outside.md)
- [Running the whole suite in minutes, and without luck](the-whole-suite.md)
