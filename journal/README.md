# Journal

One file for each key decision: the problem, the options with their numbers, what failed, and why the choice fell as it
did. Figures are those of the time of writing, often from a busy machine. [Bugs](bugs.md) lists what fault tests,
fuzzing and reading found until fe26d86, and [bugs/](bugs/README.md) has a file for each since, open or fixed.

## The code and its arithmetic

- [Field size and evaluation points](field-and-points.md)
- [Where encoding happens](where-encoding-happens.md)
- [Where decoding happens](where-decoding-happens.md)
- [The check](the-check.md)
- [A check that shares no code with the product](a-check-of-its-own.md)
- [What an entry costs outside the kernel](what-an-entry-costs.md)
- [Markers in spans](markers-in-spans.md)
- [Who may check a tile](who-may-check.md)
- [Multiplying genotypes by genotypes](multiplying-genotypes.md)
- [Lists of single bits](one-bit-lists.md)
- [Cheaper parity, and AMX](parity-on-the-matrix-unit.md)
- [Real genotypes, and what a spare costs](real-genotypes-and-spares.md)
- [The table of grid codes](the-table-of-grid-codes.md)
- [The standardised relationship matrix](the-standardised-matrix.md); its 32-bit limbs were replaced by [one pass](the-matrix-in-one-pass.md)
- [The relationship matrix in one pass](the-matrix-in-one-pass.md)
- [Screening the sparse relationship matrix](the-matrix-screen.md)
- [The grid code on one machine](the-code-on-one-machine.md)
- [The grid code against 3f03ce4 and against not coding](the-code-against-not-coding.md), on 127 machines
- [The price of coded products, and of the chores around them](the-price-of-coded-products.md)
- [The race of the codes](race-of-the-codes.md)
- [The race again, on separate machines](race-on-separate-machines.md)
- [Making A·Aᵀ take half the time](half-a-table.md)
- [The first whole version, and the gain since](first-whole-version.md)

## Scheduling and moving bytes

- [Every scheduling policy has a test in simulated time](a-test-for-each-policy.md)
- [A tile goes from worker to worker, and the last wave waits for nobody](a-tile-goes-from-worker-to-worker.md), which replaces the next four
- [Jobs grow, and give way to more urgent ones](jobs-grow-and-give-way.md)
- [What makes the tail under traffic](traffic-on-the-reference-pool.md)
- [A wide code's decoders need time to connect](decoders-need-time-to-connect.md)
- [The cost model](cost-model.md)
- [Who multiplies which stripe](who-multiplies-what.md)
- [When multiplying became cheap, bytes became the job](teams-and-bytes.md)
- [Jobs that share the pool must not be planned as if alone](jobs-that-share-the-pool.md)
- [What sets the tail at 600 workers](the-tail-at-600-workers.md), and [what the first design could carry](capacity-of-the-first-design.md)
- [What a pool of a thousand costs its coordinators and Ray](a-thousand-workers.md)
- [Forecasts, the time left, and why a job is slow](forecasts-and-slow-jobs.md)
- [Input chunks have homes, and travel compressed](homes-for-input-chunks.md)
- [Chunks in a pool that changes](homes-in-a-changing-pool.md)
- [Wrong together, and lost together](racks.md)
- [Placing jobs on unequal workers](placing-unequal-workers.md)
- [What a coordinator knows of its workers' health](one-health-model.md)
- [One way for two machines to agree](one-way-to-agree.md)
- [The textbook code under churn](the-textbook-code-under-churn.md)
- [Workers talk to each other over HTTP](http-between-workers.md), which replaces the next
- [Workers talk to each other over TCP, not through Ray](lanes.md)
- [Orders take lanes too](orders-take-lanes.md)
- [A flood of submissions](a-flood-of-submissions.md)
- [One user must not stall a coordinator](one-user-must-not-stall-a-coordinator.md)
- [Telling a poison job from a killed owner](poison-jobs.md)

## Nodes

- [Coordinators call the workers themselves](calling-the-workers-directly.md)
- [Workers outlive their head](outliving-the-head.md)
- [The pool's list goes out as changes](the-pools-list-as-changes.md)
- [Upgrading one node at a time](upgrades-without-downtime.md)
- [Stock Ray, with the driver beside the head](stock-ray.md), which replaces the next three
- [The weight of a node](the-weight-of-a-node.md)
- [A head that holds nothing](a-head-that-holds-nothing.md)
- [A worker comes back](a-worker-comes-back.md)
- [How much code starts, connects and stores](owning-less.md)

## The ledger and the store

- [Archiving behind the job](archiving-behind-the-job.md)
- [The segment's format, and gateways](the-segments-format.md)
- [Tasks of many tiles](tasks-of-many-tiles.md)
- [Parity in idle time, and groups that never wait for few](parity-in-idle-time.md)
- [Every ledger call is one message](one-message-transactions.md)
- [What a tiny job costs, and what was taken off it](what-a-tiny-job-costs.md)
- [Small jobs on a large pool](small-jobs-on-a-large-pool.md)
- [Measuring the number](measuring-the-number.md)
- [Which standby of the ledger may be promoted](promoting-a-standby.md)
- [Quick failovers](quick-failovers.md)
- [A host with less memory than it declared](a-host-short-of-memory.md)
- [etcd never starts from its disk](etcd-forgets-its-disk.md)
- [Any two etcd nodes can start a new cluster](two-etcd-nodes-start-anew.md)
- [When a restarted standby counts](a-restarted-standby.md)
- [A full store needs room to compact](room-to-compact.md)
- [Jobs wait for room in the store](jobs-wait-for-room.md)
- [Room as budgets](room-as-budgets.md)
- [A folder as the single store](a-folder-as-the-store.md), which replaces SeaweedFS
- [Stock SeaweedFS, alone or as its own cluster](stock-seaweedfs.md), which replaces the store that we had written; the cluster was replaced by the next
- [Ceph as the replicated store](ceph-as-the-replicated-store.md)
- [When an emptied or old store node may join](when-a-store-node-may-join.md)
- [A bundled Ceph that grows](a-ceph-that-grows.md)
- [Erasing deleted genotypes from Ceph's disks](erasing-from-ceph.md)
- [Independent store nodes, and two copies written by the client](store-of-independent-nodes.md)
- [Making the store survive a power cut, and what a write costs](store-durability-and-cost.md)
- [Garbage goes only where there is a grave](collecting-garbage.md)
- [A deleted key is never used again, and late writes go in a bounded time](late-deletes.md)
- [The ledger and the store witness each other](marks.md)
- [A job is accepted on the coordinators' word, and the store's mark follows](witnesses.md)
- [Writes go beside SeaweedFS's S3 gateway](writes-beside-the-gateway.md)
- [One policy for timeouts, retries and hedging](one-retry-policy.md), which replaces the next
- [A slow store node, and a store that is slow everywhere](a-busy-store.md)
- [Erasing bytes that have lost their name](bytes-without-a-name.md)
- [Ceph RGW as the store](ceph-as-the-store.md)
- [Temporary credentials for an operator's S3](temporary-credentials.md)
- [Backups without stopping the service](backups.md)
- [Which snapshots a backup may prune, and which one a restore takes](whose-snapshot.md)
- [A million jobs in the ledger](a-million-jobs.md)

## The researcher's side

- [The client races servers instead of timing them out](client-failover.md)
- [The client holds a few chunks, whatever the size](client-streaming.md)
- [Uploads are confirmed as they arrive, and downloads keep the link busy](uploads-and-downloads.md)
- [An upload passes through a gateway once](uploads-through-gateways.md), which replaces the first half of that
- [From a million people's first byte to their pairs](a-million-people.md)
- [Sample IDs lie in blocks](ten-million-labels.md)
- [Downloads share the store's streams](many-readers.md)
- [Reading files that are stored marker by marker](reading-marker-major-files.md)
- [What a cohort's name means](cohort-names.md)
- [Shares, groups and the audit log](shares-and-the-audit-log.md)
- [Damaged genotype files](damaged-genotype-files.md)
- [VCF and BCF on all cores, and patterns without quotes](vcf-on-all-cores.md)
- [Cohorts that grow](cohorts-that-grow.md)
- [Reusing an earlier result](reusing-an-earlier-result.md)
- [Filters on stored cohorts](filters-on-stored-cohorts.md)
- [Views](views.md)
- [Lookups in a resident panel](lookups-in-a-resident-panel.md)
- [Multiplying the genotypes that the user meant](the-genotypes-that-were-meant.md)
- [Files that list only variant sites](absent-sites.md)
- [Quality control, and what stands out among pairs](quality-control.md)
- [Reading files near their floor](reading-near-the-floor.md)
- [Reading a done table by bundles](reading-by-bundles.md)
- [Kinship as plink2 gives it](kinship-as-plink2-gives-it.md)
- [Screening kinship by one product](screening-kinship.md)
- [An unrelated set, degrees of relationship, and verifying a .kin0 file](an-unrelated-set.md)
- [Reducing on the workers, and keeping sparse answers small](reducing-on-the-workers.md)
- [Jobs of several steps: PCA and projection](jobs-of-several-steps.md)
- [PCA as plink2 gives it](pca-as-plink2-gives-it.md)
- [PCA on the pool](pca-on-the-pool.md)
- [PC-Relate from the plain product](pc-relate.md)
- [Which components PC-Relate gets](components-for-pc-relate.md)
- [The browser makes the heat map](the-heat-map.md)
- [Downloads from the web page](downloads-from-the-web-page.md)

## Measuring and testing

- [How the benchmarks make data, check answers and treat Dask](benchmark-method.md)
- [Why some runs took twice as long](slow-runs.md)
- [The stall of 33 seconds](the-stall-of-33-seconds.md)
- [Testing the promises from outside](testing-the-promises-from-outside.md); its stall check was replaced by the next
- [The promises on 330 workers, with a stall check that can fire](the-promises-on-330-workers.md)
- [Checking the 49 promises](checking-the-49-promises.md)
- [Verdicts on the promises](verdicts-on-the-promises.md)
- [Checking uploads, room and the transport](checking-uploads-room-and-transport.md)
- [Checking growth, views and deputies](checking-growth-views-and-deputies.md)
- [Sound use and the new bounds](sound-use-and-the-bounds.md)
- [Stock Ray and the replicated store on 48 machines](stock-ray-and-s3-on-separate-machines.md)
- [Running the whole suite in minutes, and without luck](the-whole-suite.md)
- [A failure should name its test and its cause](a-suite-that-names-the-cause.md)
- [The field's words, a typed interface, and a quick test run](names-and-types.md), with a table of the older entries' words
- [A stranger's reading](a-strangers-reading.md)
- [Tests that went with their mechanism](tests-that-went-with-their-mechanism.md)
- [The third design on a quarter of the target pool](a-quarter-of-the-pool.md)
- [The number, and a million people, on many machines](the-number-on-many-machines.md)
- [A machine's workers get neighbouring regions](neighbouring-regions.md)
- [The third design beside the second, until the answer is read](the-third-design-until-read.md)
- [A review of segments, and of the tests that changed](review-of-segments-and-changed-tests.md)
- [The tests that kept the second design from landing](landing-the-second-design.md)
- [The figures that were asked for, and those that were measured](figures-asked-and-measured.md)
- [Where a worker's memory went](where-a-workers-memory-went.md)
