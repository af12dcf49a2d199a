# Journal

Each key decision has one file: the problem, the options with their numbers, what failed, and why the choice fell as it did. Figures are those
of the time of writing, often from a busy machine. [The manual](../README.md#the-manual) describes today's product.

Language models wrote kinmul, its tests and this journal, and did every review and independent check that it mentions. "We" means those models.

| to learn | start with |
| --- | --- |
| what the polynomial code gains, and what it costs | [the race of the codes](race-of-the-codes.md), then [parity in idle time](parity-in-idle-time.md) |
| why a result can be trusted | [a check of its own](a-check-of-its-own.md) and [who may check](who-may-check.md) |
| where the speed comes from | [lists of single bits](one-bit-lists.md), [screening kinship](screening-kinship.md) and [segments](the-segments-format.md) |
| why confirmed data is not lost | [archiving](archiving-behind-the-job.md) and [noticing an old disk](marks.md) |
| how it does on hundreds of workers | [the runs on many machines](the-number-on-many-machines.md) |
| what has gone wrong | [a file for each bug](bugs/README.md), and [those before fe26d86](bugs.md) |
| what the older entries' words mean | [names and types](names-and-types.md) |

"The number" is the 99th percentile of the seconds from submission until a result is read, while 5% of the workers are paused, overloaded or rebooting.

## The code

- [Field size and evaluation points](field-and-points.md)
- [Where encoding happens](where-encoding-happens.md)
- [Where decoding happens](where-decoding-happens.md)
- [The table of grid codes](the-table-of-grid-codes.md)
- [The race of the codes](race-of-the-codes.md)
- [The race again, on separate machines](race-on-separate-machines.md)
- [The grid code on one machine](the-code-on-one-machine.md)
- [The grid code against 3f03ce4 and against not coding](the-code-against-not-coding.md)
- [The price of coded products, and of the chores around them](the-price-of-coded-products.md)
- [Real genotypes, and what a spare costs](real-genotypes-and-spares.md)
- [Parity in idle time, and groups that never wait for few](parity-in-idle-time.md)
- [The textbook code under churn](the-textbook-code-under-churn.md)
- [The code comes free](the-code-comes-free.md)

## The kernels

- [Multiplying genotypes by genotypes](multiplying-genotypes.md)
- [Lists of single bits](one-bit-lists.md)
- [Cheaper parity, and AMX](parity-on-the-matrix-unit.md)
- [Making A·Aᵀ take half the time](half-a-table.md)
- [Markers in spans](markers-in-spans.md)
- [What an entry costs outside the kernel](what-an-entry-costs.md)

## Checking results

- [The check](the-check.md)
- [A check that shares no code with the product](a-check-of-its-own.md)
- [Who may check a tile](who-may-check.md)
- [One way for two machines to agree](one-way-to-agree.md)
- [Reducing on the workers, and keeping sparse answers small](reducing-on-the-workers.md)
- [`verify` repeats the recorded steps](verify-repeats-the-steps.md)

## Kinship and relationship matrices

- [Kinship as plink2 gives it](kinship-as-plink2-gives-it.md)
- [Screening kinship by one product](screening-kinship.md)
- [An unrelated set, degrees of relationship, and verifying a .kin0 file](an-unrelated-set.md)
- [The standardised relationship matrix](the-standardised-matrix.md)
- [The relationship matrix in one pass](the-matrix-in-one-pass.md)
- [Screening the sparse relationship matrix](the-matrix-screen.md)
- [Quality control, and what stands out among pairs](quality-control.md)
- [Telling contamination from ancestry](heterozygous-outliers.md)
- [What missing calls do to a matrix and to its components](undefined-and-rescaled-entries.md)
- [Screening by a sample of the markers](the-sampled-screen.md)
- [Checking the sampled screen](checking-the-sampled-screen.md)
- [Frequencies, weights and groups](frequencies-weights-and-groups.md)
- [The idle cores of a sampled job](the-idle-cores-of-a-sampled-job.md)
- [Semi-definite matrices](semi-definite-matrices.md)

## PCA and PC-Relate

- [Jobs of several steps: PCA and projection](jobs-of-several-steps.md)
- [Staffing a job of several steps](staffing-a-job-of-several-steps.md)
- [PCA as plink2 gives it](pca-as-plink2-gives-it.md)
- [PCA on the pool](pca-on-the-pool.md)
- [Where `pca --approx` spends its time](where-approx-spends-its-time.md)
- [PCA of the whole matrix, for many samples with missing calls](pca-of-the-whole-matrix.md)
- [PC-Relate from the plain product](pc-relate.md)
- [Which components PC-Relate gets](components-for-pc-relate.md)
- [What PC-Relate takes for ancestry](what-pc-relate-takes-for-ancestry.md)
- [Analyses of untypical cohorts](analyses-of-untypical-cohorts.md)
- [Missing calls in PC-Relate's regression](missing-calls-in-the-regression.md)
- [Placing samples that lack markers](placing-samples.md)
- [Markers without a loading](markers-without-a-loading.md)
- [What `verify` takes on trust](what-verify-takes-on-trust.md)
- [Markers that an ancestry lacks](markers-that-an-ancestry-lacks.md)
- [Which markers an ancestry lacks](which-markers-an-ancestry-lacks.md)
- [Arrays that differ: VanRaden's divisor, loadings, and small overlaps](arrays-that-differ.md)
- [What PC-Relate may claim](what-pc-relate-may-claim.md)

## Reading genotype files

- [Multiplying the genotypes that the user meant](the-genotypes-that-were-meant.md)
- [Damaged genotype files](damaged-genotype-files.md)
- [Files that list only variant sites](absent-sites.md)
- [Absent sites are declared, never inferred](absent-sites-are-declared.md)
- [Markers are matched once](markers-are-matched-once.md)
- [What −1 means in an array](minus-one.md)
- [Haploid species](haploid-species.md)
- [One identity for a sample](one-identity-for-a-sample.md)
- [The test of random roads](random-roads.md)
- [Reading files that are stored marker by marker](reading-marker-major-files.md)
- [VCF and BCF on all cores, and patterns without quotes](vcf-on-all-cores.md)
- [Reading files near their floor](reading-near-the-floor.md)
- [What a small command waits for, and decoding pgen](small-commands.md)

## Uploads and downloads

- [The client holds a few chunks, whatever the size](client-streaming.md)
- [The client races servers instead of timing them out](client-failover.md)
- [An upload passes through a gateway once](uploads-through-gateways.md)
- [From a million people's first byte to their pairs](a-million-people.md)
- [Sample IDs lie in blocks](ten-million-labels.md)
- [Reading a done table by bundles](reading-by-bundles.md)
- [Downloads share the store's streams](many-readers.md)
- [The browser makes the heat map](the-heat-map.md)
- [Downloads from the web page](downloads-from-the-web-page.md)
- [One summary of a result, for the command, Python and the page](one-summary-of-a-result.md)
- [A bed is read while it is sent](a-bed-is-read-while-it-is-sent.md)
- [The draft: saving a table while its job runs](the-draft.md)
- [The way of an entry](the-way-of-an-entry.md)
- [Writing lists and matrices in bounded memory](writing-in-bounded-memory.md)
- [The dense table on a pool: the read and the upload](the-dense-table-on-a-pool.md)
- [One download, and counting reads at the gateway](one-download.md)
- [The client's link](the-clients-link.md)
- [A file that changes through a map](a-file-that-changes-through-a-map.md)

## Stored cohorts and sharing

- [What a cohort's name means](cohort-names.md)
- [Shares, groups and the audit log](shares-and-the-audit-log.md)
- [Filters on stored cohorts](filters-on-stored-cohorts.md)
- [Views](views.md)
- [Lookups in a resident panel](lookups-in-a-resident-panel.md)
- [Cohorts that grow](cohorts-that-grow.md)
- [One cohort, many versions](one-cohort-many-versions.md)
- [A model of stored cohorts](a-model-of-stored-cohorts.md)
- [Reusing an earlier result](reusing-an-earlier-result.md)
- [A methods paragraph from the steps](a-methods-paragraph-from-the-steps.md)
- [Naming the build, and refusing earlier clients](naming-the-build.md)
- [Merging two cohorts](merging-two-cohorts.md)

## Planning and scheduling a job

- [The cost model](cost-model.md)
- [Tasks of many tiles](tasks-of-many-tiles.md)
- [A tile goes from worker to worker, and the last wave waits for nobody](a-tile-goes-from-worker-to-worker.md)
- [Who multiplies which stripe](who-multiplies-what.md)
- [When multiplying became cheap, bytes became the job](teams-and-bytes.md)
- [A wide code's decoders need time to connect](decoders-need-time-to-connect.md)
- [A machine's workers get neighbouring regions](neighbouring-regions.md)
- [Placing jobs on unequal workers](placing-unequal-workers.md)
- [Forecasts, the time left, and why a job is slow](forecasts-and-slow-jobs.md)
- [Every scheduling policy has a test in simulated time](a-test-for-each-policy.md)
- [Squads that share their rows](squads-that-share-their-rows.md)

## Many jobs and many users

- [The limits of routes](the-limits-of-routes.md)
- [Jobs that share the pool must not be planned as if alone](jobs-that-share-the-pool.md)
- [Jobs grow, and give way to more urgent ones](jobs-grow-and-give-way.md)
- [What a tiny job costs, and what was taken off it](what-a-tiny-job-costs.md)
- [Small jobs on a large pool](small-jobs-on-a-large-pool.md)
- [A flood of submissions](a-flood-of-submissions.md)
- [One user must not stall a coordinator](one-user-must-not-stall-a-coordinator.md)
- [Telling a poison job from a killed owner](poison-jobs.md)
- [Jobs wait for room in the store](jobs-wait-for-room.md)
- [Room as budgets](room-as-budgets.md)
- [The last twentieth of the store](the-last-twentieth.md)
- [Sound use and the new bounds](sound-use-and-the-bounds.md)

## The pool of workers

- [Stock Ray, with the driver beside the head](stock-ray.md)
- [Coordinators call the workers themselves](calling-the-workers-directly.md)
- [Workers outlive their head](outliving-the-head.md)
- [Workers talk to each other over HTTP](http-between-workers.md)
- [TLS between all nodes](tls-between-all-nodes.md)
- [What the fixes cost](what-the-fixes-cost.md)
- [One policy for timeouts, retries and hedging](one-retry-policy.md)
- [The pool's list goes out as changes](the-pools-list-as-changes.md)
- [What a coordinator knows of its workers' health](one-health-model.md)
- [Wrong together, and lost together](racks.md)
- [A check and a copy are two duties](checks-and-copies.md)
- [Input chunks have homes, and travel compressed](homes-for-input-chunks.md)
- [Chunks in a pool that changes](homes-in-a-changing-pool.md)
- [Where a worker's memory went](where-a-workers-memory-went.md)
- [A host with less memory than it declared](a-host-short-of-memory.md)
- [Upgrading one node at a time](upgrades-without-downtime.md)
- [One worker fills a big machine](one-worker-fills-a-machine.md)
- [Cheaper bytes between workers](cheap-bytes-between-workers.md)
- [One queue for a machine's link](one-queue-for-a-link.md)
- [Chunks in large requests, and off the event loop](chunks-off-the-event-loop.md)
- [Workers fetch their rows during the upload](fetching-during-the-upload.md)
- [Overload costs only the excess](overload.md)
- [A whole machine is lost](a-whole-machine-is-lost.md)
- [Workers come and go](workers-come-and-go.md)
- [Sending marker lists](sending-marker-lists.md)
- [What running jobs keep on a worker](what-running-jobs-keep.md)

## The ledger

- [Every ledger call is one message](one-message-transactions.md)
- [A million jobs in the ledger](a-million-jobs.md)
- [Which standby of the ledger may be promoted](promoting-a-standby.md)
- [When a restarted standby counts](a-restarted-standby.md)
- [Why two ledgers cannot go on after a power cut](two-ledgers-after-a-power-cut.md)
- [Zeros on a ledger's disk](zeros-on-a-ledgers-disk.md)
- [Erasing from the ledger without a long lock](erasing-without-a-long-lock.md)
- [Quick failovers](quick-failovers.md)
- [etcd never starts from its disk](etcd-forgets-its-disk.md)
- [Any two etcd nodes can start a new cluster](two-etcd-nodes-start-anew.md)
- [Four ledgers](four-ledgers.md)
- [The ledger is not overheard](the-ledger-is-not-overheard.md)

## The store

- [Archiving behind the job](archiving-behind-the-job.md)
- [A reader does not wait for a segment's holders](a-reader-does-not-wait-for-holders.md)
- [The segment's format, and gateways](the-segments-format.md)
- [A folder as the single store](a-folder-as-the-store.md)
- [Ceph as the replicated store](ceph-as-the-replicated-store.md)
- [When an emptied or old store node may join](when-a-store-node-may-join.md)
- [A bundled Ceph that grows](a-ceph-that-grows.md)
- [Ceph RGW as the store](ceph-as-the-store.md)
- [Temporary credentials for an operator's S3](temporary-credentials.md)
- [A store of any size goes on without one node](a-store-without-one-node.md)
- [Workers without the store's key](workers-without-the-stores-key.md)

## Old disks, deletion and backups

- [The ledger and the store witness each other](marks.md)
- [A job is accepted on the coordinators' word, and the store's mark follows](witnesses.md)
- [Workers witness what the store cannot, where one machine holds the ledger and the coordinators](workers-as-witnesses.md)
- [An old ledger is noticed even if one witness has gone back with it](one-old-witness.md)
- [False alarms about a disk](false-alarms.md)
- [What `accept-loss` does about the lost time](accepting-a-loss.md)
- [Garbage goes only where there is a grave](collecting-garbage.md)
- [A deleted key is never used again, and late writes go in a bounded time](late-deletes.md)
- [Erasing deleted genotypes from Ceph's disks](erasing-from-ceph.md)
- [Backups without stopping the service](backups.md)
- [Which snapshots a backup may prune, and which one a restore takes](whose-snapshot.md)

## Measurements

- [A newcomer reads the manual](a-newcomer-reads-the-manual.md)
- [How the benchmarks make data, check answers and treat Dask](benchmark-method.md)
- [Measuring the number](measuring-the-number.md)
- [The number, and a million people, on many machines](the-number-on-many-machines.md)
- [The third design on a quarter of the target pool](a-quarter-of-the-pool.md)
- [The third design beside the second, until the answer is read](the-third-design-until-read.md)
- [The figures from file to file](the-figures-from-file-to-file.md), and why our earlier ratio to plink2's PCA was too high
- [Work that was done three times](work-that-was-done-three-times.md)
- [The whole table and the sampled screen, in turn with 5be2bace](the-whole-table-in-turn.md)
- [The figures that were asked for, and those that were measured](figures-asked-and-measured.md)
- [What makes the tail under traffic](traffic-on-the-reference-pool.md)
- [What a pool of a thousand costs its coordinators and Ray](a-thousand-workers.md)
- [What sets the tail at 600 workers](the-tail-at-600-workers.md)
- [Why some runs took twice as long](slow-runs.md)
- [The stall of 33 seconds](the-stall-of-33-seconds.md)
- [Where the time goes on a pool](where-the-time-goes.md)
- [The pool at its limit](the-pool-at-its-limit.md)
- [Every aim on one machine, with its figure](every-aim-on-one-machine.md)
- [What the fixes of 0.3.1 cost the main job](what-the-fixes-of-0-3-1-cost.md)

## Checking the promises

- [Testing the promises from outside](testing-the-promises-from-outside.md)
- [The promises on 330 workers, with a stall check that can fire](the-promises-on-330-workers.md)
- [Stock Ray and the replicated store on 48 machines](stock-ray-and-s3-on-separate-machines.md)
- [Checking the 49 promises](checking-the-49-promises.md)
- [Checking uploads, room and the transport](checking-uploads-room-and-transport.md)
- [Checking growth, views and deputies](checking-growth-views-and-deputies.md)
- [Checking on thirty-two machines](checking-on-thirty-two-machines.md)
- [Verdicts on the promises](verdicts-on-the-promises.md)
- [The promises at full strength](the-promises-at-full-strength.md)
- [Checking after the fixes](checking-after-the-fixes.md)
- [A second reading of the main job](a-second-reading-of-the-main-job.md)
- [Checking version 0.3.0 from outside](checking-version-0.3-from-outside.md)

## The source and its tests

- [The field's words, a typed interface, and a quick test run](names-and-types.md)
- [A fresh reading](a-strangers-reading.md)
- [How much code starts, connects and stores](owning-less.md)
- [Running the whole suite in minutes, and without luck](the-whole-suite.md)
- [A failure should name its test and its cause](a-suite-that-names-the-cause.md)
- [Tests that went with their mechanism](tests-that-went-with-their-mechanism.md)
- [A second reading of the tests that changed](a-second-reading-of-changed-tests.md)
- [A review of segments, and of the tests that changed](review-of-segments-and-changed-tests.md)
- [The tests that kept the second design from landing](landing-the-second-design.md)
- [A first reading of the manual](a-first-reading-of-the-manual.md)
- [Rare failures before 0.3.0, and a second reading of changed tests](rare-failures-before-0-3.md)
- [What was deleted for 0.3.0, and what had to stay](what-was-deleted.md)
- [A second reading of the changed tests, from 0.3.0 to 0.3.1](a-second-reading-for-0-3-1.md)

## Designs that were replaced

The first design as a whole:

- [The first whole version, and the gain since](first-whole-version.md)
- [What the first design could carry](capacity-of-the-first-design.md)

Its own transport, before [HTTP](http-between-workers.md) and [one retry policy](one-retry-policy.md):

- [Workers talk to each other over TCP, not through Ray](lanes.md)
- [Orders take lanes too](orders-take-lanes.md)
- [A slow store node, and a store that is slow everywhere](a-busy-store.md)

Its own way of running Ray, before [stock Ray](stock-ray.md):

- [The weight of a node](the-weight-of-a-node.md)
- [A head that holds nothing](a-head-that-holds-nothing.md)
- [A worker comes back](a-worker-comes-back.md)

SeaweedFS, before [a folder](a-folder-as-the-store.md) and [Ceph](ceph-as-the-replicated-store.md):

- [Independent store nodes, and two copies written by the client](store-of-independent-nodes.md)
- [Making the store survive a power cut, and what a write costs](store-durability-and-cost.md)
- [Writes go beside SeaweedFS's S3 gateway](writes-beside-the-gateway.md)
- [Stock SeaweedFS, alone or as its own cluster](stock-seaweedfs.md)
- [A full store needs room to compact](room-to-compact.md)
- [Erasing bytes that have lost their name](bytes-without-a-name.md)

Uploads straight to the store, before [gateways](uploads-through-gateways.md):

- [Uploads are confirmed as they arrive, and downloads keep the link busy](uploads-and-downloads.md)
