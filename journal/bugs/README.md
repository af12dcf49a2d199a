# Bugs since fe26d86

One file for each. W is a wrong answer, L lost data, H a hang or an unjust failure, S security, R something read or admitted but not shown, and T a fault of the tests.
N was found later, and may be of any kind. [Earlier bugs](../bugs.md) are in one list.

## Open

| | bug | found by |
| --- | --- | --- |
| N3185 | [One file that was filtered by allele frequency is taken for a merge](N3185-a-file-filtered-by-frequency-is-taken-for-a-merge.md) | a testing model |
| N3183 | [An upload of about half the store's free room holds up everybody's jobs](N3183-a-large-upload-holds-up-all-jobs.md) | a run on 96 machines |
| R3292 | [Two faulty machines, or whoever takes over a worker, can get a wrong result accepted](R3292-two-faulty-machines-pass-the-check.md) | reading |
| N3291 | [What another program changes in a download's draft gets the final name](N3291-a-changed-draft-gets-the-final-name.md) | a reviewing model |
| N3290 | [An input that is wrong in a way that its bytes cannot show gives a wrong answer](N3290-what-an-input-cannot-show.md) | a reviewing model |
| N1626 | [Default PC-Relate can take a few admixed strangers for relatives](N1626-a-few-admixed-people-get-no-component.md) | a testing model |
| N1609 | [`--absent ref` fills the sites that a filter removed from one person's VCF, or a light one from a few people's, and kinship is too low](N1609-some-filters-leave-no-trace.md) | a testing model |
| N1662 | [An old ledger can answer if a witness went back with it and two others are away](N1662-a-witness-goes-back-with-the-ledger.md) | a testing model |
| N1663 | [A read's audit entry can be lost unnoticed if the store and most witnesses were away](N1663-a-read-without-any-witness.md) | a reviewing model |
| N740 | [PC-Relate takes strangers of a rare ancestry for siblings](N740-pc-relate-makes-strangers-siblings.md) | a testing model |
| N1166 | [Ledger, store and witnesses that all go back to one moment answer as if current](N1166-all-disks-go-back-together.md) | a reviewing model |
| N1971 | [PC-Relate lists the strangers of a small ancestry in a large cohort as relatives](N1971-twenty-samples-are-too-few-in-a-large-cohort.md) | a testing model |
| R2923 | [Under very heavy traffic, a search for blank blocks takes minutes](R2923-a-search-for-blanks-is-slow-under-traffic.md) | the suite |
| R3072 | [A PCA may fail on a disk that is full only for a while, and its shares may fill a disk](R3072-a-pca-and-full-disks.md) | a reviewing model |
| R2884 | [A coordinator's memory has no bound for all users together](R2884-no-bound-on-all-users-memory.md) | reading |
| N2883 | [PC-Relate lists no pair of an inbred family, and names no group of over 50](N2883-pc-relate-lists-no-pair-of-an-inbred-family.md) | a testing model |
| N2916 | [A store of four waits for its dead machine if another lost power some seconds before the rest](N2916-a-store-of-four-waits-after-an-uneven-cut.md) | a testing model |
| N1424 | [One stalled worker can make a job of a fraction of a second take half as long again](N1424-a-stall-costs-a-short-job-over-a-quarter.md) | a reviewing model |

## Settled

| | bug | found by |
| --- | --- | --- |
| N3184 | [A second `--read-freq` silently replaces the first](N3184-a-second-file-of-frequencies-replaces-the-first.md) | a reviewing model |
| R2621 | [Mixed traffic on one-core workers takes about twice as long as in 0.2.0](R2621-mixed-traffic-is-slower-than-in-0-2-0.md) | a run on 600 workers |
| N3182 | [A user's debugging log shows signed URLs](N3182-a-debugging-log-shows-signed-urls.md) | a testing model |
| N3181 | [With a new OpenSSL, one reader that hangs up makes a worker cut off its later replies](N3181-one-hang-up-cuts-off-later-replies.md) | a testing model |
| N3123 | [A lock that waited for erasure's exchange of files finds no row](N3123-a-lock-misses-its-row-across-an-exchange.md) | a testing model |
| N3180 | [Copies to another rack that come late are never released, and fill that rack's room for tiles](N3180-late-copies-fill-a-rack.md) | a testing model |
| N3111 | [an overloaded pool repeats work that is merely queued](N3111-queued-work-is-repeated.md) | a testing model |
| N3110 | [small jobs wait behind all earlier ones in an overloaded pool](N3110-small-jobs-queue-under-overload.md) | a testing model |
| N3170 | [the API reference lacks the options that functions share](N3170-the-reference-lacks-shared-options.md) | a testing model |
| N3122 | [The planner's statistics keep deleted jobs' keys and files' names](N3122-the-planner-keeps-deleted-names.md) | a model that worked on N3121 |
| N3121 | [All calls wait while erasure rewrites the ledger's tables](N3121-erasure-stops-all-calls.md) | a reviewing model |
| N3120 | [After damage was accepted, the page and the HTTP API give a shorter list of pairs](N3120-a-lost-segment-shortens-a-list-of-pairs.md) | a model that looked for the kin of N2921 |
| N2922 | [A drained worker gets work again as soon as its node restarts](N2922-a-restart-ends-a-draining.md) | a testing model |
| N2921 | [After damage was accepted, a lost cohort's result has row numbers for its sample IDs](N2921-a-lost-cohorts-result-has-row-numbers.md) | a testing model |
| N2915 | [After `start-anyway` in a store of four, deleted genotypes can stay in Ceph](N2915-start-anyway-leaves-unlisted-objects.md) | a testing model |
| N1081 | [If the ledger has outgrown its memory, a block that goes blank is noticed only after some minutes](N1081-a-block-goes-blank-under-the-running-ledger.md) | a testing model |
| N3160 | [A PCA whose matrix fits no disk can begin again instead of failing](N3160-a-matrixs-parts-crowd-each-other-out.md) | the suite |
| N2882 | [An ancestry of under about ten on a small array is projected wrongly](N2882-a-tiny-ancestry-on-a-small-array-is-misplaced.md) | a testing model |
| N2881 | [A `.bed` from a merge of two large studies passes without `--absent merged`](N2881-a-bed-of-two-merged-studies-passes.md) | a testing model |
| N2880 | [An indel at another position of its repeat is filled with 0/0](N2880-an-indel-in-a-repeat-is-filled.md) | a testing model |
| N3071 | [A PCA with uneven missing calls passed the test of room, and never ended](N3071-a-pca-with-uneven-missing-calls-never-ended.md) | a testing model |
| N3070 | [A PCA stood still when a worker died, although the disks had room](N3070-a-pca-stalled-when-a-worker-died.md) | a testing model |
| N2920 | [A store node that is away for a while fails a job that waits for room](N2920-an-absent-store-node-fails-a-waiting-job.md) | a testing model |
| N2919 | [After damage was accepted, a row with a lost long value stops every backup and erasure](N2919-a-lost-long-value-ends-all-backups.md) | a testing model |
| N2918 | [After damage was accepted, a surviving cohort's first batch is erased](N2918-accepted-damage-erases-shared-chunks.md) | a testing model |
| N2868 | [A sound PCA with 70% of its calls missing at random is refused](N2868-a-sound-pca-of-sparse-calls-is-refused.md) | a testing model |
| N2825 | [`--mind` ends in a traceback for two cohorts of which one has X](N2825-mind-crashes-on-cohorts-of-two-widths.md) | a testing model |
| N2824 | [`verify` refuses right results after markers were matched anew](N2824-verify-refuses-right-results-of-variant-sites.md) | a testing model |
| N2823 | [The row numbers that `--mind` makes up pass for real IDs](N2823-made-up-row-numbers-pass-for-ids.md) | a testing model |
| N2822 | [Values still meet the wrong markers after N2808 and N2809](N2822-values-still-meet-the-wrong-markers.md) | a testing model |
| N2867 | [A few samples of low coverage take away nearly all loadings](N2867-a-few-outliers-take-away-all-loadings.md) | a testing model |
| N3012 | [A frozen gateway keeps lists of pairs from the archive](N3012-a-frozen-gateway-keeps-pairs-from-the-archive.md) | a testing model |
| N2917 | [After damage was accepted, backups succeed and cannot be restored](N2917-backups-after-accepted-damage-do-not-restore.md) | a testing model |
| N2960 | [A long first read holds its user's turn while the witnesses are away](N2960-a-long-first-read-holds-its-turn.md) | a testing model |
| N2959 | [One matrix with long marker lists takes the whole pool down](N2959-marker-lists-take-the-pool-down.md) | a testing model |
| N2958 | [A merge over plain HTTP does not compare the markers](N2958-a-merge-over-http-ignores-the-markers.md) | a testing model |
| N2957 | [A haploid array gets the doubled matrix](N2957-a-haploid-array-gets-the-doubled-matrix.md) | a testing model |
| N2956 | [A filtered cohort adopts a merged one's tiles, and keeps its pairs](N2956-a-filtered-cohort-adopts-a-merges-tiles.md) | a testing model |
| N2955 | [A forecast tells a user that another has the same genotypes](N2955-a-forecast-tells-who-else-has-the-genotypes.md) | a testing model |
| N2954 | [A deleted job's weights stay on the ledger's disk](N2954-a-deleted-jobs-weights-stay-on-the-disk.md) | a testing model |
| N2953 | [A matrix's marker counts escape the quota](N2953-a-matrixs-counts-escape-the-quota.md) | a testing model |
| N2952 | [A VanRaden matrix outgrows its reservation, and stops everybody's jobs](N2952-a-vanraden-matrix-outgrows-its-reservation.md) | a testing model |
| N2951 | [A filtered frame escapes the test of its counted allele](N2951-a-filtered-frame-escapes-the-test-of-alleles.md) | a testing model |
| N2693 | [A matrix's frequencies and weights count against no quota](N2693-marker-lists-escape-the-quota.md) | a testing model |
| N2914 | [After `start-anyway` in a store of four, lost cohorts go unnamed for up to a day](N2914-start-anyway-names-no-loss.md) | a testing model |
| N2913 | [After `accept-loss`, a list of pairs that was done before the lost time cannot be read](N2913-an-old-ledger-loses-a-packed-result.md) | a testing model |
| N2866 | [Examples and a limit of the manual are wrong](N2866-the-manuals-examples-fail.md) | a testing model |
| N2865 | [A PCA's paragraph claims two machines on one](N2865-a-paragraph-claims-two-machines.md) | a testing model |
| N2864 | [`project` and `qc` print false counts](N2864-project-and-qc-print-false-counts.md) | a testing model |
| N2863 | [The paragraph names `--autosomes`, which `kinship`, `grm` and `pca` refuse](N2863-the-paragraph-names-an-option-that-is-refused.md) | a testing model |
| N2862 | [A sparse matrix advises `--missing mean` to become semi-definite](N2862-a-sparse-matrix-gives-false-advice.md) | a testing model |
| N2861 | [`verify` forgets `--all-chromosomes` of a projection](N2861-verify-forgets-all-chromosomes-of-a-projection.md) | a testing model |
| N2860 | [`verify` forgets `--absent merged` if no site was added](N2860-verify-forgets-merged.md) | a testing model |
| N2859 | [`verify` takes a batch's list for the upload's](N2859-verify-takes-a-batchs-list-for-the-uploads.md) | a testing model |
| N2858 | [A PCA of two arrays that share few markers is all noise](N2858-a-pca-of-small-overlaps-is-noise.md) | a testing model |
| N2857 | [`project` misplaces an ancestry that trained on a small array](N2857-project-misplaces-an-ancestry-of-a-small-array.md) | a testing model |
| N2856 | [The default matrix of complete calls has an eigenvalue under rrBLUP's limit](N2856-a-matrix-of-complete-calls-is-indefinite.md) | a testing model |
| N2855 | [VanRaden's matrix inflates the pairs across two chips](N2855-vanraden-inflates-pairs-across-two-chips.md) | a testing model |
| N2694 | [With far more samples than markers, rounding takes an eigenvalue below rrBLUP's limit](N2694-rounding-can-make-a-matrix-of-few-markers-indefinite.md) | a testing model |
| N2912 | [After a damaged commit log was accepted, later damage to it passes unseen](N2912-an-accepted-commit-log-is-not-guarded.md) | a testing model |
| N2911 | [After damage was accepted, a lost row's key leads to somebody else's row](N2911-an-accepted-blocks-keys-lead-to-new-rows.md) | a testing model |
| N2910 | [A spare file of the log switches the commit log's guard off](N2910-a-spare-log-file-blinds-the-guard.md) | a testing model |
| N3011 | [Saving 100 matrices runs out of open files](N3011-saving-many-groups-runs-out-of-open-files.md) | a testing model |
| N3010 | [An interrupted merge cannot be run again](N3010-an-interrupted-merge-cannot-be-run-again.md) | a testing model |
| N3009 | [A suspended command blames the service](N3009-a-suspended-command-blames-the-service.md) | a testing model |
| N3008 | [A slow upload dies with one of two gateways](N3008-a-slow-upload-dies-with-one-of-two-gateways.md) | a testing model |
| N3007 | [A download that is resumed on another machine needs twice the room](N3007-a-download-resumed-elsewhere-needs-twice-the-room.md) | a testing model |
| N3006 | [A·Aᵀ as a .npy needs more room than its size](N3006-a-symmetric-npy-needs-more-room-than-its-size.md) | a testing model |
| N3005 | [`fetch` stays for minutes after Ctrl-C](N3005-fetch-lingers-after-ctrl-c.md) | a testing model |
| N3004 | [`job.save` outlasts its timeout](N3004-save-outlasts-its-timeout.md) | a testing model |
| N3003 | [An early download fetches tiles twice, and hides why](N3003-an-early-download-fetches-tiles-twice.md) | a testing model |
| R2620 | [Small downloads can throttle a large one, long after they have ended](R2620-small-downloads-throttle-a-large-one.md) | a run on 96 machines |
| N3062 | [An error could silently end one of a worker's background loops](N3062-an-error-could-end-a-workers-background-loop.md) | a testing model |
| N3061 | [A reader waited for holders that had come back empty, and for a PCA's slow holders](N3061-a-reader-waited-for-empty-or-slow-holders.md) | a testing model |
| N3060 | [`doctor` failed a sound cluster on an operator's Ray](N3060-doctor-failed-a-sound-cluster-on-an-operators-ray.md) | a testing model |
| N3059 | [A worker without CA certificates could not read an http store](N3059-a-worker-needed-certificates-for-an-http-store.md) | a testing model |
| N3058 | [Most cgroup limits were ignored when a node sized its workers](N3058-most-cgroup-limits-were-ignored.md) | a testing model |
| N3057 | [Workers on Ray nodes with host names exchanged nothing](N3057-ray-nodes-with-host-names-exchanged-nothing.md) | a testing model |
| N3056 | [A resting archive filled the workers' room, and all jobs stood still for a minute](N3056-a-resting-archive-filled-the-workers.md) | a testing model |
| N3055 | [A worker's memory grew with the number of running matrix jobs](N3055-a-workers-memory-grew-with-its-jobs.md) | a testing model |
| N3054 | [A PCA's shares took disk outside both budgets, and the job then never ended](N3054-a-pcas-shares-took-disk-outside-the-budgets.md) | a testing model |
| R2720 | [A waiting job's note blames kinmul for a faulty machine](R2720-a-waiting-job-blames-kinmul-for-a-faulty-machine.md) | a testing model |
| N2821 | [A haploid array's 1 is read as a heterozygous call](N2821-a-haploid-one-is-read-as-heterozygous.md) | a testing model |
| N2820 | [Chromosome ten in Roman numerals is left out as X](N2820-a-roman-ten-is-dropped-as-x.md) | a testing model |
| N2819 | [A herd that is uploaded without `--chr-set` loses its sexes](N2819-an-undeclared-herd-loses-its-sexes.md) | a testing model |
| N2818 | [Two filtered arrays are paired by shifted columns](N2818-filtered-arrays-are-paired-by-shifted-columns.md) | a testing model |
| N2817 | [`--mind` renumbers samples that have no IDs](N2817-mind-renumbers-samples-without-ids.md) | a testing model |
| N2816 | [The manual's road for an exome is refused](N2816-the-road-for-an-exome-is-refused.md) | a testing model |
| N2815 | [A frame without chromosomes hides the other cohort's X](N2815-a-frame-hides-the-other-cohorts-x.md) | a testing model |
| N2814 | [Ordinary frequencies are refused](N2814-ordinary-frequencies-are-refused.md) | a testing model |
| N2813 | [A lone `--absent missing` overrides a stored word in `project`](N2813-a-lone-missing-overrides-a-stored-word.md) | a testing model |
| N2812 | [A merge of two genomes cannot be aligned again](N2812-a-merge-of-genomes-cannot-be-aligned.md) | a testing model |
| N2811 | [`--not-chr` differs from plink2's](N2811-not-chr-differs-from-plink2.md) | a testing model |
| N2810 | [`--loco` keeps a chromosome that has two spellings](N2810-loco-keeps-a-chromosome-of-two-spellings.md) | a testing model |
| N2809 | [A Series' row numbers pass for marker IDs](N2809-row-numbers-pass-for-marker-ids.md) | a testing model |
| N2808 | [An array of frequencies meets the wrong markers](N2808-an-array-meets-the-wrong-markers.md) | a testing model |
| N2807 | [A merged `.bed` of over 500 samples passes](N2807-a-merged-bed-of-over-500-passes.md) | a testing model |
| N2806 | [`--absent merged` makes a carrier's half call 0/0](N2806-merged-makes-a-half-call-reference.md) | a testing model |
| N2805 | [A marker without an ALT is kept only where a genome has a variant](N2805-an-unnamed-allele-keeps-only-variants.md) | a testing model |
| N2804 | [`--exclude` drops only a genome's reference calls](N2804-exclude-drops-only-reference-calls.md) | a testing model |
| N2803 | [`--extract` keeps a chromosome from being filled](N2803-extract-keeps-a-chromosome-from-being-filled.md) | a testing model |
| N2802 | [Variants on PAR1 become reference calls](N2802-variants-on-par1-become-reference-calls.md) | a testing model |
| N2801 | [A genome loses its X variants beside a file that writes 23](N2801-a-genome-loses-its-x-beside-23.md) | a testing model |
| N2800 | [An array's indels become reference calls](N2800-an-arrays-indels-become-reference-calls.md) | a testing model |
| N2909 | [A Patroni that was frozen just before renewing its lock makes it anew](N2909-patroni-makes-an-expired-lock-anew.md) | a testing model |
| N2908 | [A key that an old ledger has lost can undo a later change that had no key](N2908-a-lost-key-undoes-a-change-without-a-key.md) | a testing model |
| N2907 | [`accept-loss` of replicated ledgers can leave a revoked token valid](N2907-an-accepted-loss-of-replicas-keeps-access.md) | a testing model |
| N2906 | [A coordinator never serves if it may not enter its home folder](N2906-the-ledgers-tls-depends-on-home.md) | a testing model |
| N2905 | [Clearing /tmp cuts off the ledger of `kinmul up`](N2905-a-cleaned-tmp-cuts-off-the-ledger.md) | a testing model |
| N2904 | [After one kill of the only ledger, deleted sample IDs stay in its log](N2904-a-killed-ledger-recycles-its-log.md) | a testing model |
| N2903 | [One restored store machine brings a withdrawn key back](N2903-a-restored-machine-brings-the-old-key-back.md) | a testing model |
| N2902 | [A passing disk error on two store nodes stops the store for good](N2902-a-passing-error-is-taken-for-damage.md) | a testing model |
| N2901 | [A ledger's suspicion about its disk is final, and no command can use that disk](N2901-a-suspicion-is-final.md) | a testing model |
| N2900 | [A busy ledger gives up all its standbys' sound disks](N2900-a-busy-ledger-gives-up-sound-disks.md) | a testing model |
| N2854 | [An earlier run's matrix stays among those of `--loco`](N2854-an-earlier-runs-matrix-stays-among-the-new.md) | a testing model |
| N2853 | [`verify` passes a sparse matrix without saying at which cutoff](N2853-verify-does-not-say-which-matrix-it-checked.md) | a testing model |
| N2852 | [After Ctrl-C, PC-Relate tells the user to fetch KING's job](N2852-ctrl-c-in-pc-relate-offers-kings-job.md) | a testing model |
| N2851 | [PC-Relate loses a mildly inbred family without a word](N2851-pc-relate-loses-an-inbred-family-in-silence.md) | a testing model |
| N2850 | [PC-Relate gives a degree to strangers of a rare ancestry](N2850-pc-relate-gives-strangers-a-degree.md) | a testing model |
| N2950 | [In a rolling upgrade, old workers compute a matrix whose options they do not know](N2950-old-workers-compute-a-new-kind-of-matrix.md) | a testing model |
| N3053 | [The page dropped the keyboard's focus, and left some things unsaid](N3053-small-faults-of-the-page.md) | a testing model |
| N3052 | [The page's form ran a job on an outgrown version, and titled it by a file's name](N3052-the-pages-form-ran-on-an-outgrown-version.md) | a testing model |
| N3051 | [The page's Delete on the newest version took all versions, and named no filtered cohort](N3051-the-pages-delete-took-every-version.md) | a testing model |
| N3050 | [The page's Share gave a superseded version, and reported success](N3050-the-page-shared-a-superseded-version.md) | a testing model |
| N3002 | [A file that changes through a map is uploaded as a mixture](N3002-a-file-changed-through-a-map-is-uploaded-as-a-mixture.md) | a testing model |
| N3001 | [A result hands out its own memory](N3001-a-result-hands-out-its-own-memory.md) | a testing model |
| N3000 | [A resumed .npy has wrong entries](N3000-a-resumed-npy-has-wrong-entries.md) | a testing model |
| N2662 | [An overtaken append can be refused although its batch was appended](N2662-an-overtaken-append-is-refused-though-it-happened.md) | a testing model |
| N2661 | [The draft of a larger table crashes the next download to that path](N2661-a-larger-tables-draft-crashes-a-download.md) | a testing model |
| N2660 | [A refusal of `--screen sampled` for lack of memory does not name the screen](N2660-a-refused-sampled-screen-does-not-name-the-screen.md) | a testing model |
| R2540 | [A miscomputing worker was once not quarantined](R2540-a-miscomputing-worker-was-not-quarantined-once.md) | the suite |
| R2600 | [First reads hold their user's turns while the witnesses are away](R2600-first-reads-hold-their-users-turns-while-witnesses-are-away.md) | the suite |
| N2690 | [On conda-forge's Python, workers cannot send each other large replies](N2690-large-jobs-hang-on-conda-forges-python.md) | a testing model |
| N2691 | [A job's CPU time starts again at zero when another coordinator takes it over](N2691-usage-drops-the-cpu-of-earlier-owners.md) | a testing model |
| N2692 | [A file of weights with a long name gives a traceback](N2692-a-long-name-of-a-marker-file-gives-a-traceback.md) | a testing model |
| N2481 | [`verify` ignores `--missing mean`, and `--min` between two cohorts](N2481-verify-ignores-two-given-options.md) | a testing model |
| N2480 | [A merge forgets what its parts' absent sites mean](N2480-a-merge-forgets-what-absent-sites-mean.md) | a testing model |
| N2500 | [Two monitors of a larger store may go on from an old disk](N2500-two-monitors-go-on-from-an-old-disk.md) | a testing model |
| N1138 | [A job waits until something is deleted if later uploads take its room](N1138-a-job-waits-for-room-until-something-is-deleted.md) | a reviewing model |
| N162 | [An account on a cluster's own machine can use up the ledger's connections](N162-other-programs-ports-are-unbounded.md) | a testing model |
| R20 | [A user who comes under a public name gets only one gateway](R20-public-names-get-one-gateway.md) | a testing model |
| N1200 | [Without `--tls`, a relay at a stopped ledger's port can read and change what coordinators ask](N1200-the-bundled-ledger-speaks-no-tls.md) | a reviewing model |
| N1202 | [Whoever takes over a worker can read and delete the whole store, and run code on the other workers](N1202-a-worker-holds-the-stores-key.md) | a reviewing model |
| N1201 | [After a power cut, a store of four or more nodes waits for every node](N1201-a-larger-store-waits-for-every-node.md) | a reviewing model |
| N1664 | [Two store nodes that were stopped in turn may wait for the third](N1664-store-nodes-that-were-stopped-in-turn.md) | a testing model |
| N1132 | [Small jobs can wait behind larger ones, after 50,000 jobs beside one long job or behind a job that far outlasts its forecast](N1132-small-jobs-can-wait-behind-larger-ones.md) | a reviewing model |
| N1380 | [After a power cut, two nodes of the replicated ledger wait for the third, or for an empty one in its place](N1380-two-ledger-nodes-wait-for-the-third.md) | a testing model |
| R33 | [With TLS, a 16 x 16 job can take minutes if all its spares are frozen and many workers share a core](R33-a-wide-code-under-tls.md) | the suite |
| N2120 | [An upload keeps the chunks that it has sent](N2120-an-upload-keeps-the-chunks-that-it-has-sent.md) | a testing model |
| N2182 | [`status` blames busy machines on an idle one](N2182-status-blames-an-idle-machine.md) | a testing model |
| N2181 | [A thresholded table must fit the client's memory](N2181-a-thresholded-table-must-fit-in-memory.md) | a testing model |
| N2180 | [A slow but steady reader is cut off again and again](N2180-a-slow-reader-is-cut-off.md) | a testing model |
| N2220 | [Ray's processes call the proxy that a node's environment names](N2220-rays-metrics-call-the-proxy.md) | a testing model |
| N2101 | [A command that has asked the store can abort as it exits](N2101-a-command-aborts-as-it-exits.md) | the suite |
| N2100 | [A moved folder of `kinmul up` passes for a copy if its ledger's port is taken](N2100-a-moved-folder-with-a-taken-port-is-a-copy.md) | CI |
| N2064 | [A paragraph says "1 principal components", and `verify` calls a missing `.kin0` an unreadable table](N2064-one-components.md) | a testing model |
| N2063 | [A plain job uses a cohort that was filled by a guess, and says nothing](N2063-a-plain-job-hides-a-guess.md) | a testing model |
| N2062 | [A coordinator of 0.2.0 gives a client of 0.3.0 its wrong results](N2062-an-earlier-coordinator-serves-a-later-client.md) | a testing model |
| N2061 | [A carrier becomes 0/0 if a merge has put her variant on two lines](N2061-a-variant-on-two-lines.md) | a testing model |
| N2060 | [`project` places a sample too near to zero if it has mostly markers that many training samples lack](N2060-summed-loadings-shrink-a-later-sample.md) | a testing model |
| N2050 | [A needless repair holds up its result](N2050-a-needless-repair-holds-up-its-result.md) | a testing model |
| N1940 | [A reader waits if both holders of a segment are frozen or slow](N1940-a-reader-waits-for-two-holders.md) | a testing model |
| N1621 | [PC-Relate can distort the kinships of a few better typed people if a cohort's arrays share under 1,600 common markers](N1621-arrays-that-share-few-markers.md) | simulation |
| N1625 | [Default PC-Relate can find components of noise in a minority that is both very diverse and inbred](N1625-a-diverse-and-inbred-minority.md) | a testing model |
| N2030 | [`--absent merged` is ignored for one person who was cut out of a merged file](N2030-merged-is-ignored-for-one-person.md) | a testing model |
| N2031 | [`verify` refuses the words of the command that made the result](N2031-verify-refuses-the-commands-own-words.md) | a testing model |
| N2032 | [A `ref` cohort that was stored or filtered with `--chr` cannot be aligned](N2032-a-stored-chromosome-is-not-filled.md) | a testing model |
| N2033 | [A frame's lookup counts the whole panel, once or twice](N2033-a-frames-lookup-counts-the-whole-panel.md) | a testing model |
| N2034 | [The service's refusal of missing calls does not name `--absent merged`](N2034-refusals-of-missing-calls-hide-merged.md) | a testing model |
| N1800 | [A merge of families passes for a whole file once its samples are sorted](N1800-sorted-samples-hide-a-merge.md) | a reviewing model |
| N1801 | [A panel is judged by its first 2,048 samples](N1801-a-panel-is-judged-by-its-first-samples.md) | a reviewing model |
| N1802 | [`cohorts append --align` does not say what it lost, nor a filter that it dropped a whole batch](N1802-an-append-hides-what-it-lost.md) | a testing model |
| N1603 | [`--align` refuses PLINK 1's file of a typed family if all its markers are very common](N1603-plink-1s-family-at-very-common-markers.md) | a testing model |
| N1607 | [Part of a joint file still passes `--align` beside a single inbred line, so NSNP is too low and kinship is off](N1607-part-of-a-joint-file-beside-one-line.md) | simulation |
| N1840 | [A listed standby makes an operator's ledger "a copy"](N1840-a-listed-standby-makes-a-copy.md) | a testing model |
| N1841 | [`doctor` can print "Event loop is closed"](N1841-event-loop-is-closed.md) | a testing model |
| N1842 | [A witness counts before its disk has the number, and the workers of one machine count as several](N1842-witnesses-that-count-for-too-much.md) | a reviewing model |
| N1961 | [`kinmul up` does not start on conda-forge's Python](N1961-conda-forges-python.md) | a testing model |
| N1960 | [A rotten object on MinIO is taken for throttling for ever](N1960-minios-rot-is-taken-for-throttling.md) | a testing model |
| N1345 | [PC-Relate distorts the kinships of people who have markers that nearly all of their ancestry's training samples lack](N1345-markers-that-an-ancestry-lacks.md) | simulation |
| N1502 | [`doctor` does not name a result that is damaged and cannot be computed again](N1502-the-doctor-misses-lost-results.md) | a testing model |
| N1311 | [Without `--absent ref`, a person who was cut out of a small joint VCF can get too low kinships under `--align`](N1311-a-person-cut-out-of-a-larger-file.md) | a testing model |
| N1312 | [An earlier client keeps those wrong answers that the service cannot see, until it is upgraded](N1312-an-old-client-keeps-some-wrong-answers.md) | a testing model |
| N1315 | [A joint VCF of over 20 lines without any heterozygous call may not be filled by `--absent ref`, so NSNP is too low and IBS0 is off](N1315-many-inbred-lines-are-not-filled.md) | a testing model |
| N1135 | [Unless the operator sets a quota, one user can fill the store](N1135-one-user-can-fill-the-store.md) | a reviewing model |
| N1136 | [If the other racks have only a worker or two, a job may not be done until the store is back](N1136-last-tiles-stay-in-one-rack.md) | a testing model |
| N1133 | [On a pool of two machines, a textbook job waits for a third if one of them spoils every report](N1133-two-machines-and-a-spoiling-checker.md) | a reviewing model |
| R1425 | [A worker that is down now and then still gets a request about a chunk](R1425-a-worker-that-is-down-gets-requests-for-chunks.md) | a testing model |
| N1014 | [`--align` gives too low kinships for a joint VCF of over 20 samples that keeps rejected sites as 0/0, or for its `.bed`](N1014-variant-sites-that-go-unseen.md) | a reviewing model |
| N1134 | [If the disks of nearly all machines hang at once, a job can stand still for two minutes](N1134-most-disks-hang.md) | a reviewing model |
| N1168 | [A ledger that goes back to a very recent snapshot can lose audit entries of reads unnoticed](N1168-the-last-reads-can-leave-the-audit-log.md) | a reviewing model |
| N1170 | [Witnesses with empty disks outvote those that remember](N1170-emptied-witnesses-outvote-the-others.md) | a testing model |
| N1171 | [Until a coordinator runs, a clean stop of the ledger counts as a crash](N1171-a-clean-stop-counts-as-a-crash.md) | a testing model |
| R1172 | [A restored quarantine can keep jobs waiting, and `up` on a new port calls its ledger a copy](R1172-a-restored-quarantine-and-a-new-port.md) | a testing model |
| R31 | [A worker's node that is stopped after `git pull` may not archive its last tiles](R31-a-node-stopped-after-git-pull.md) | a testing model |
| R32 | [A store node does not notice a disk that hangs only for reads](R32-a-disk-that-hangs-only-for-reads.md) | a reviewing model |
| N761 | [PC-Relate lists strangers of a minority ancestry if most samples lack many of their markers](N761-markers-that-most-samples-lack.md) | simulation |
| N161 | [Without TLS, whoever takes a stopped node's port hears signed requests](N161-an-impostor-hears-signed-requests.md) | a reviewing model |
| N911 | [After all store nodes were down, one that does not return stops the replicated store](N911-the-store-waits-for-a-dead-node.md) | a testing model |
| N912 | [A deleted cohort's sample IDs stay in the ledger's files beyond `policy.erase_within_s`](N912-deleted-ids-stay-in-the-ledgers-log.md) | a testing model |
| N913 | [Under `kinmul up --ray`, any user of that Ray can read the administrator's token](N913-rays-users-read-the-token.md) | a testing model |
| N727 | [If samples are numbered, `keep` or `train` can take a copy of `pairs.unrelated()`, such as `sorted(...)`, for IDs](N727-copied-rows-are-read-as-ids.md) | a testing model |
| R11 | [An append to a million people was not done after two minutes](R11-a-slow-append-to-a-million.md) | a run on 1,000 workers |
| R21 | [A blank block of the ledger can still go unseen for a time](R21-blank-blocks-that-are-not-seen.md) | a testing model |
| N942 | [A blank block in a ledger disk's commit log loses confirmed changes without an error](N942-a-blank-commit-log.md) | a testing model |
| W1 | [A heading in a `.fam` shifts every ID](W1-heading-in-a-fam.md) | a reviewing model |
| W2 | [Two cohorts divide a list from a pipe between them](W2-list-from-a-pipe.md) | a reviewing model |
| W3 | [An interrupted download leaves the old matrix under the new IDs](W3-interrupted-download.md) | a reviewing model |
| W4 | [`--align` takes a site without ALT for a swapped deletion](W4-site-without-alt.md) | a reviewing model |
| W5 | [One flipped bit in one checker's report gives a wrong table](W5-a-digest-on-one-checkers-word.md) | a reviewing model |
| W6 | [After the other machine stops cleanly, a faulty machine checks itself](W6-the-last-machine-checks-itself.md) | a reviewing model |
| W7 | [`verify` passes wrong FIDs, and a sparse matrix without its entries](W7-verify-passes-wrong-files.md) | a reviewing model |
| W8 | [Five uncommon inputs give a wrong answer](W8-five-rare-misreadings.md) | a reviewing model |
| W9 | [One flipped bit in a coordinator gives a wrong relationship matrix](W9-weights-on-one-coordinators-word.md) | a reviewing model |
| W10 | [A stranger's shared cohort stands in for a file, and forges rows](W10-hostile-shared-cohort.md) | a reviewing model |
| W11 | [A key returns the table of a cohort that has been replaced](W11-a-key-returns-a-replaced-cohorts-table.md) | a reviewing model |
| W12 | [`align=True` multiplies different variants if a DataArray has positions](W12-align-without-alleles.md) | a reviewing model |
| W13 | [A second `kinmul grm` in another format leaves the first matrix under the new IDs](W13-second-format.md) | a reviewing model |
| W14 | [The example's Snakefile keeps old sample IDs](W14-snakefile-keeps-old-ids.md) | a reviewing model |
| W15 | [Zarr folders, DataFrames and `.psam` files are misread in silence](W15-zarr-and-frames.md) | a reviewing model |
| L0 | [The replicated store loses objects after two faults](L0-the-replicated-store-loses-objects.md) | a reviewing model |
| L1 | [Both standbys erase themselves](L1-standbys-erase-themselves.md) | a reviewing model |
| L2 | [Backups of an operator's PostgreSQL exit 0 and cannot be restored](L2-backups-of-an-operators-postgresql.md) | a reviewing model |
| L3 | [A table that is archived as the only store's disk fills is later erased](L3-confirmed-without-a-folder.md) | a reviewing model |
| L4 | [One flipped bit in `names.sqlite` makes the erasure destroy readable objects](L4-one-bit-in-the-names.md) | a reviewing model |
| L5 | [A rehearsed restore into the live bucket deletes the live cluster's cohort](L5-a-restore-into-a-live-bucket.md) | a reviewing model |
| L6 | [After a restore, surviving workers vouch for objects that the new store never got](L6-survivors-vouch-from-memory.md) | a reviewing model |
| L7 | [A restore at once deletes the tables whose expiry has passed](L7-a-restore-deletes-expired-tables.md) | a reviewing model |
| L8 | [`--out` and `--unrelated` replace genotype files](L8-out-replaces-genotypes.md) | a reviewing model |
| L9 | [A bit that flips before the store loses a cohort or tile](L9-a-bit-that-flips-before-the-store-loses-a-cohort-or-tile.md) | a reviewing model |
| L10 | [A node that was briefly on an old disk causes lasting loss](L10-a-node-that-was-briefly-on-an-old-disk-causes-lasting-loss.md) | a reviewing model |
| L11 | [The only ledger or store answers from an old or a new disk](L11-the-only-ledger-or-store-answers-from-an-old-or-a-new-disk.md) | a reviewing model |
| L12 | [A stale standby is promoted after two ledger disks are lost](L12-a-stale-standby-is-promoted-after-two-ledger-disks-are-lost.md) | a reviewing model |
| L13 | [Two primaries take one timeline number](L13-two-primaries-take-one-timeline.md) | a reviewing model |
| L14 | [A power cut while a standby copies leaves a torn copy, which is trusted](L14-a-torn-copy-is-trusted.md) | a reviewing model |
| L15 | [A filtered cohort that was stored under a name is deleted with its parent](L15-a-named-cohort-goes-with-its-parent.md) | a reviewing model |
| L16 | [A PostgreSQL that defaults to REPEATABLE READ loses a done job's table](L16-repeatable-read.md) | a reviewing model |
| L17 | [The erasure makes damage to a volume's index final](L17-a-damaged-index-made-final.md) | a reviewing model |
| N1 | [With very unequal store disks, some objects get only two copies](N1-unequal-disks-get-two-copies.md) | a testing model |
| N2 | [Deleted genotypes stay in blocks that Ceph's index has taken](N2-deleted-genotypes-stay-in-cephs-index-files.md) | a testing model |
| N3 | [A gateway that was frozen for two minutes leaves objects in no listing](N3-a-frozen-gateway-leaves-unlisted-objects.md) | a testing model |
| N4 | [A restore that stops at damage leaves genotypes that nobody can erase](N4-failed-restore-leaves-genotypes.md) | a testing model |
| N5 | [An abandoned upload takes its name from a newer cohort](N5-an-abandoned-upload-takes-a-name.md) | a testing model |
| N6 | [Counted alleles without the other alleles are thrown away](N6-counted-alleles-are-dropped.md) | a testing model |
| N7 | [`--keep` with FIDs keeps strangers from a cohort that has no FIDs](N7-keep-ignores-families-for-a-vcf.md) | a testing model |
| N8 | [Four more labelled inputs are misread](N8-four-frames-are-misread.md) | a testing model |
| N9 | [Reads of an object whose three copies are rotten block a gateway](N9-a-rotten-object-blocks-gateways.md) | a reviewing model |
| N10 | [A dead store node held requests up for over 10 s](N10-a-dead-store-node-holds-requests-too-long.md) | a reviewing model |
| N11 | [Three uncommon inputs are not refused](N11-three-files-are-not-refused.md) | a testing model |
| N12 | [One store node's hung disk stops the replicated store](N12-a-store-nodes-hung-disk-stops-the-store.md) | a testing model |
| N13 | [A ledger deletes cohorts in the bucket of its copy's copy](N13-original-collects-in-its-grandchilds-bucket.md) | a testing model |
| N14 | [A ledger on its copy's bucket confirms cohorts and tables there](N14-stray-ledger-confirms-data.md) | a testing model |
| N15 | [After a restore, a surviving coordinator calls a table archived from memory](N15-archiver-vouches-from-memory.md) | a testing model |
| N16 | [One flipped bit in a volume makes the node replace a sound index](N16-a-rotted-header-costs-other-objects.md) | a testing model |
| N17 | [Callers without a key can take the store machine's memory](N17-anonymous-connections-are-unbounded.md) | a testing model |
| N18 | [One user's idle connections take all of a coordinator's descriptors](N18-one-users-connections-take-all-descriptors.md) | a testing model |
| N19 | [Without TLS, whoever takes a stopped node's port hears secrets](N19-an-impostor-at-a-stopped-nodes-port.md) | a reviewing model |
| N20 | [A site without ALT is paired with a deletion on the other strand](N20-a-deletion-on-the-other-strand.md) | a testing model |
| N21 | [An ID with a space is cut for the other cohort](N21-a-spaced-id-is-cut-for-the-other-cohort.md) | a testing model |
| N22 | [`verify` passes a cut list, and a matrix without its IDs](N22-verify-passes-a-cut-list.md) | a testing model |
| N23 | [No note although most of a `--keep` list is not found](N23-no-note-for-samples-not-found.md) | a testing model |
| N24 | [Values that the parser cuts, and a stale `.pvar`](N24-values-that-the-parser-cuts.md) | a reviewing model |
| N30 | [A restore that the database refuses has already claimed the bucket](N30-refused-restore-keeps-the-bucket.md) | a reviewing model |
| N31 | [A PostgreSQL that hides warnings has an unreplicated commit confirmed](N31-hidden-warning-confirms-an-unreplicated-commit.md) | a reviewing model |
| N35 | [A diverged standby stays with a former candidate, and never votes](N35-a-diverged-standby-never-votes.md) | a testing model |
| N40 | [The erasure destroys the objects that an earlier state of `names.sqlite` lacks](N40-the-names-go-back.md) | a reviewing model |
| N41 | [Rows that vanish from `names.sqlite` while its count stays are not missed](N41-rows-that-vanish-alone.md) | a reviewing model |
| N45 | [After an upgrade or a restore, the first machine to start checks itself](N45-the-first-machine-after-an-upgrade-checks-itself.md) | a testing model |
| N46 | [One flipped bit in a coordinator gives a filtered cohort with another person's genotypes](N46-a-coordinator-changes-what-a-filter-chose.md) | a testing model |
| N47 | [The client raises a raw error against an earlier service](N47-a-raw-error-against-an-earlier-service.md) | a testing model |
| N48 | [On two machines, a maker whose vouchers are always bad is retried without end](N48-bad-vouchers-on-two-machines.md) | a testing model |
| N49 | [On two machines, a checker that spoils every report keeps a textbook job busy for ever](N49-a-textbook-job-with-a-lying-checker.md) | a testing model |
| N50 | [Making a lost node's copies again fills the other disks until their OSDs abort](N50-refilling-fills-the-other-disks.md) | a testing model |
| N51 | [An upgrade forgets a machine that joined, if other workers are listed](N51-a-joined-machine-is-forgotten-in-an-upgrade.md) | a testing model |
| N52 | [A DataFrame with rows of (marker, allele) is taken the wrong way round](N52-a-level-of-markers.md) | a testing model |
| N53 | [One unfound object stops the replicated store's erasure](N53-an-unfound-object-stops-the-erasure.md) | a testing model |
| N54 | [After a restore, a worker that missed the change archives into the former store](N54-a-worker-archives-into-the-former-store.md) | a testing model |
| N55 | [A refused restore has already upgraded the ledger](N55-a-refused-restore-migrates.md) | a testing model |
| N56 | [`doctor` finds nothing while every worker is incompatible](N56-doctor-misses-incompatible-workers.md) | a testing model |
| N57 | [A request that waited at a paused coordinator undoes later changes](N57-a-request-given-up-undoes-later-ones.md) | a testing model |
| N58 | [One unreadable file in a backup stops `restore --despite-damage` and `backup --verify`](N58-an-unreadable-file-stops-a-restore.md) | a testing model |
| N59 | [A coordinator that was paused while it collected deletes restored cohorts](N59-a-paused-collector-deletes-what-was-restored.md) | a testing model |
| N60 | [With a slow store no table is ever archived](N60-a-slow-store-archives-no-table.md) | a testing model |
| N61 | [A backup is thrown away if the ledger is away as the copying ends](N61-a-backup-is-undone-by-a-short-outage.md) | a testing model |
| N62 | [The refusal for an old disk names users' cohorts to anybody](N62-a-refusal-names-others-cohorts.md) | a testing model |
| N63 | [A ledger that restarts while the store is away stops the service](N63-a-restarted-ledger-waits-for-an-absent-store.md) | a testing model |
| N64 | [A ledger's right disk is overwritten by a primary that went back](N64-the-right-disk-is-overwritten-by-an-old-primary.md) | a testing model |
| N65 | [A replaced primary may take the lock again without an election](N65-a-replaced-primary-may-take-the-lock-again.md) | a testing model |
| N66 | [A standby that cannot follow the primary says that it is ready](N66-a-standby-that-cannot-follow-says-ready.md) | a testing model |
| N67 | [Replacing a token is refused if its answer is lost twice](N67-a-token-whose-answer-is-lost-twice.md) | a testing model |
| N68 | [A primary with a very slow disk, or that takes no new connections, is never replaced](N68-a-primary-with-a-slow-disk-or-no-new-connections-stays.md) | a testing model |
| N69 | [`kinmul accept-loss` stops halfway after two emptied ledger disks](N69-accept-loss-stops-halfway.md) | a testing model |
| N70 | [One machine with a slow link stops jobs](N70-a-slow-link-stops-jobs.md) | a testing model |
| N71 | [On two machines a passing miscount blocks an upload, and a sick machine slows each chunk](N71-a-passing-miscount-is-remembered.md) | a testing model |
| N72 | [Small jobs do not catch a worker that damages all that it receives](N72-small-jobs-miss-a-worker-that-mishears.md) | a testing model |
| N73 | [Errors of recruits from two sick machines fail a sound job](N73-recruits-errors-fail-a-sound-job.md) | a testing model |
| N75 | [Twenty running jobs make an upgrade forget every machine](N75-running-jobs-push-out-the-known-machines.md) | a testing model |
| N76 | [One user's queued job stops everybody's jobs](N76-one-queued-job-stops-all-others.md) | a testing model |
| N77 | [Archived tiles stay on a holder that was briefly silent](N77-archived-tiles-stay-on-a-silent-holder.md) | a testing model |
| N78 | [A table is called lost after a passing fault of an operator's S3](N78-a-tile-out-of-reach-is-called-lost.md) | a testing model |
| N80 | [An upload's headers escape the quota](N80-an-uploads-headers-escape-the-quota.md) | a reviewing model |
| N85 | [Two different files are taken for one](N85-two-files-taken-for-one.md) | a testing model |
| N86 | [Rows with markers' names in one level are taken for samples](N86-marker-names-in-one-level.md) | a testing model |
| N87 | [IDs in a `.fam` are cut at Unicode spaces](N87-ids-cut-at-unicode-spaces.md) | a testing model |
| N88 | [The R example gives a cut table its final name](N88-the-r-example-names-a-cut-table.md) | a testing model |
| N89 | [A marker's copy counts twice unless it is written the same way](N89-a-copy-of-a-marker-counts-twice.md) | a testing model |
| N90 | [Small faults of the client and the readers](N90-small-faults-of-the-client.md) | a testing model |
| N91 | [After a spell of reset connections, sound workers stay down](N91-a-reset-connection-keeps-a-worker-down.md) | a testing model |
| N92 | [A DataArray's markers are recognised and then thrown away](N92-a-data-arrays-markers-are-thrown-away.md) | a testing model |
| N93 | [A ledger that has no mark yet is not used until the store answers](N93-a-ledger-without-a-mark-waits-for-the-store.md) | a testing model |
| N94 | [A DataArray's marker names are dropped under some coordinates](N94-marker-names-under-other-coordinates.md) | a testing model |
| N95 | [Where tables expire, one large waiting job holds back everybody's jobs](N95-a-waiting-job-holds-back-the-others.md) | a testing model |
| N96 | [A right ledger disk is overwritten once an old ledger has answered a change](N96-a-right-ledger-disk-is-overwritten.md) | a testing model |
| N97 | [A paused collector deletes restored cohorts if its former ledger still runs](N97-a-paused-collector-with-its-former-ledger.md) | a testing model |
| N98 | [A restore loads rows that changed after they were tested](N98-a-restore-loads-changed-rows.md) | a testing model |
| N99 | [A ledger primary whose syncs take nearly 2 s stops writes, and stays](N99-a-primary-with-slow-syncs-stays.md) | a testing model |
| N100 | [A backup dumps a primary that was replaced long before](N100-a-backup-dumps-a-replaced-primary.md) | a testing model |
| N101 | [The only store erases nameless bytes on the word of an old ledger](N101-nameless-bytes-are-erased-on-an-old-ledgers-word.md) | a testing model |
| N102 | [An old or a new ledger answers while the store is out of reach](N102-an-old-ledger-answers-while-the-store-is-out-of-reach.md) | a testing model |
| N103 | [A job fails for good because the store was on an old disk for a while](N103-a-job-fails-for-an-old-stores-missing-input.md) | a testing model |
| N104 | [A renamed snapshot is taken for another latest one](N104-a-renamed-snapshot-is-taken-for-the-latest.md) | a testing model |
| N105 | [A restore fails at its very end if the ledger is away for a moment](N105-a-restore-fails-at-its-very-end.md) | a testing model |
| N106 | [A restore revives tokens and shares that a later snapshot knows to be withdrawn](N106-a-restore-revives-access-that-a-later-snapshot-withdrew.md) | a reviewing model |
| N107 | [A rotten tile passes for its recomputed copy](N107-a-rotten-tile-passes-for-its-recomputed-copy.md) | a testing model |
| N108 | [Tiles that are stored during a slow mark are not looked for again](N108-tiles-stored-during-a-slow-mark.md) | a testing model |
| N109 | [After `accept-loss`, new jobs reuse the tables that were given up](N109-new-jobs-reuse-tables-that-were-given-up.md) | a testing model |
| N110 | [After a whole restore, `doctor` says to delete a sound cohort](N110-a-rescued-cohort-is-called-damaged.md) | a testing model |
| N111 | [`backup --verify` passes over what only earlier snapshots need](N111-verify-passes-over-earlier-snapshots.md) | a testing model |
| N112 | [One change on an old ledger silences the coordinator that remembers](N112-a-change-on-an-old-ledger-silences-a-coordinator.md) | a testing model |
| N113 | [A restore misses an erased user's shares, and revocations on another branch](N113-a-restore-misses-withdrawals-on-another-branch.md) | a testing model |
| N120 | [The owner of a lost claim can release the winner's tiles](N120-a-lost-claim-releases-the-winners-tiles.md) | a testing model |
| N121 | [A job with most of its workers cut off takes over an hour](N121-most-workers-cut-off-take-over-an-hour.md) | a testing model |
| N122 | [Hung workers are tried again by every stripe, a few at a time](N122-hung-workers-are-tried-again-by-every-stripe.md) | a testing model |
| N123 | [A source that says for ever that a piece is coming stalls a job](N123-a-source-that-says-coming-for-ever.md) | a testing model |
| N124 | [A list of pairs from before W8 is reused, and cannot be repaired](N124-a-list-of-pairs-from-before-w8.md) | a testing model |
| N125 | [On one machine, one worker's errors can fail a sound job](N125-one-workers-errors-fail-a-job-on-one-machine.md) | a reviewing model |
| N126 | [Nodes that were killed and then taken away are waited for](N126-nodes-that-were-killed-and-removed-are-waited-for.md) | a testing model |
| N127 | [Five clean exits of its raylet end a worker's node](N127-five-clean-exits-of-the-raylet-end-a-node.md) | a testing model |
| N128 | [An owner that reaches only one machine keeps its job](N128-an-owner-that-reaches-one-machine-keeps-its-job.md) | a testing model |
| N129 | [`kinmul up` forgets a Ray node that is only down](N129-up-forgets-a-ray-node-that-is-only-down.md) | a testing model |
| N130 | [A list of pairs that is made during an upgrade is reused](N130-a-list-of-pairs-made-during-an-upgrade.md) | a testing model |
| N131 | [On loopback, a Ray node is forgotten when its workers move to another](N131-moved-workers-make-a-ray-node-forgotten.md) | a testing model |
| N140 | [A late share reaches a new group, and a late release lifts a newer quarantine](N140-a-late-share-reaches-a-new-group.md) | a testing model |
| N141 | [The scrub calls a cohort damaged after a passing fault of the store](N141-the-scrub-calls-an-unread-cohort-damaged.md) | a testing model |
| N142 | [Counts that were given up cut a worker off from its jobs](N142-abandoned-counts-cut-a-worker-off.md) | a testing model |
| N143 | [The archive and downloads never yield to uploads](N143-the-archive-never-yields-to-uploads.md) | a testing model |
| N144 | [Archived tiles stay on their holders if the coordinator that archived them dies](N144-releases-die-with-their-coordinator.md) | a reviewing model |
| N145 | [A late copy of a refused submission starts the job](N145-a-refused-submission-starts-a-job.md) | a testing model |
| N146 | [A large job never ends if the ledger was away as it ran](N146-a-large-job-never-ends-after-an-outage.md) | a testing model |
| N147 | [Large jobs take all of a coordinator's places](N147-large-jobs-take-all-of-a-coordinators-places.md) | a testing model |
| N148 | [Deleted cohorts that jobs keep escape the quota and the store's room](N148-deleted-cohorts-that-jobs-keep-escape-the-quota.md) | a testing model |
| N149 | [A job with a minimum fails because another user's data fill the store](N149-a-sparse-answer-fails-for-others-data.md) | a testing model |
| N150 | [A repair takes a damaged cohort although a sound one is there](N150-a-repair-takes-a-damaged-cohort.md) | a testing model |
| N151 | [An empty note of a crash keeps a coordinator from starting](N151-an-empty-crash-note-stops-a-coordinator.md) | a testing model |
| N152 | [A group with very many shares cannot be deleted](N152-a-groups-shares-end-in-one-call.md) | a testing model |
| N153 | [Catching up after an outage takes a job's stripes back](N153-catching-up-takes-stripes-back.md) | a testing model |
| N154 | [Room is held back for as long as an earlier job runs](N154-room-is-held-back-behind-a-long-job.md) | a testing model |
| N155 | [Of two jobs with a minimum that outgrow the store together, one fails](N155-a-second-sparse-job-fails-for-room.md) | a testing model |
| N160 | [Under `up --ray`, Ray's users can read a coordinator's secrets](N160-rays-users-reach-a-coordinator.md) | a reviewing model |
| N163 | [A stranger's relay that is bound to an interface gets the token](N163-a-relay-bound-to-an-interface.md) | a testing model |
| N164 | [The single store never ends a silent connection](N164-the-single-store-keeps-silent-connections.md) | a testing model |
| N165 | [An OSD could move to a port that the firewall does not open](N165-an-osd-could-move-to-a-closed-port.md) | a testing model |
| N166 | [A client behind a NAT on the coordinator's machine is told a wrong cause](N166-a-relayed-client-is-told-a-wrong-cause.md) | a testing model |
| N167 | [Three slips in the fix of N19](N167-three-slips-in-the-fix-of-n19.md) | a testing model |
| N170 | [Three sound inputs end in an error](N170-three-raw-errors.md) | a testing model |
| N171 | [After a full disk, the single store calls confirmed objects lost](N171-a-full-disk-tears-an-index.md) | a testing model |
| N172 | [A DataArray's alleles are ignored](N172-a-data-arrays-alleles-are-ignored.md) | a testing model |
| N173 | [A DataFrame's chromosomes are ignored](N173-a-data-frames-chromosomes-are-ignored.md) | a testing model |
| N174 | [Calls that are true or false turn 1/1 into 0/1](N174-boolean-calls-in-vcf-zarr.md) | a testing model |
| N175 | [A refused `kinmul share` has shared the cohort](N175-a-refused-share-has-shared.md) | a testing model |
| N176 | [Chromosome 23 is X in every species](N176-chromosome-23-of-other-species.md) | a testing model |
| N177 | [People who are indexed by their site too are taken for markers](N177-people-by-site-are-taken-for-markers.md) | a testing model |
| N178 | [A result's cutoff is taken on the service's word](N178-a-cutoff-on-the-services-word.md) | a testing model |
| N179 | [`table.above` is held against no hash](N179-above-has-no-hash.md) | a testing model |
| N180 | [Four raw errors, and a guessed scale of dosages](N180-four-raw-errors-and-a-guessed-scale.md) | a testing model |
| N181 | [A tile whose three copies have rotted stops every backup](N181-a-rotten-tile-stops-backups.md) | a testing model |
| N182 | [A stale Zarr index, unread column names, and plink2's plain matrix](N182-three-leads-about-files.md) | a testing model |
| N190 | [`accept-loss` gives up a loss that it does not name](N190-accept-loss-gives-up-a-loss-that-it-does-not-name.md) | a testing model |
| N191 | [A backup fails at once during a failover, and gives untrue advice about a silent object](N191-a-backup-fails-at-once-during-a-failover.md) | a testing model |
| N192 | [`accept-loss` chooses an old ledger disk while a right one is in place](N192-accept-loss-chooses-an-old-ledger-disk-beside-a-right-one.md) | a testing model |
| N193 | [`init` with another `--out` overwrites a live cluster's pool file and authority](N193-init-overwrites-the-pools-file.md) | a testing model |
| N194 | [A restore of the newest snapshot ends newer tokens and shares](N194-an-abandoned-branch-overrules-later-grants.md) | a testing model |
| N195 | [A burst of TLS connections is taken for strangers](N195-a-burst-of-tls-connections-is-taken-for-strangers.md) | a testing model |
| N196 | [The single store's node exits if it is started with no free byte](N196-the-single-store-exits-on-a-full-disk.md) | a testing model |
| N197 | [A table that has lost many tiles needs one failed download for every twenty or so](N197-a-lost-table-needs-many-downloads.md) | a testing model |
| N200 | [The refused tiles of a job that waits for room stay on the workers](N200-a-waiting-jobs-refused-tiles-fill-the-workers.md) | a reviewing model |
| N201 | [A stale report that a product is coming discards it](N201-a-stale-coming-discards-a-product.md) | a testing model |
| N202 | [During an upload, one slow holder takes all of the readers' archive streams](N202-one-slow-holder-takes-the-readers-streams.md) | a testing model |
| N203 | [In a nearly full store, a job with a minimum can fail if its first tiles mislead](N203-misleading-first-tiles-fail-a-sparse-job.md) | a reviewing model |
| N204 | [Where tables last over an hour, later jobs can keep a large one from its room without end](N204-a-large-job-is-passed-for-room-without-end.md) | a testing model |
| N205 | [Researchers who run one job after another pass a large one many times over](N205-researchers-pass-a-large-job-without-limit.md) | a testing model |
| N210 | [A wrong URL that serves a web page is retried for 75 seconds](N210-a-wrong-url-is-retried.md) | a reviewing model |
| N211 | [Chromosome 23 of other species is still X in three places](N211-chromosome-23-is-still-x.md) | a testing model |
| N212 | [A stored cohort forgets its species](N212-a-stored-cohort-forgets-its-species.md) | a testing model |
| N213 | [A refused command leaves its uploads in the quota](N213-a-refused-command-leaves-its-uploads.md) | a testing model |
| N214 | [Sample IDs and the page's pairs rest on one coordinator's word](N214-labels-on-one-coordinators-word.md) | a testing model |
| N215 | [A cohort that is deleted while it is shared can be passed on for ever](N215-a-deleted-cohort-is-passed-on.md) | a testing model |
| N216 | [An array that says which allele it counts is not believed](N216-an-array-counts-another-allele.md) | a testing model |
| N217 | [`--align` takes a counted reference base for a deletion](N217-a-reference-base-is-taken-for-a-deletion.md) | a testing model |
| N218 | [A second `--keep` or `--extract` replaces the first](N218-a-repeated-list-replaces-the-first.md) | a testing model |
| N219 | [The R example spoils sample IDs](N219-the-r-example-spoils-ids.md) | a testing model |
| N220 | [Three more files of other species are refused or misread](N220-more-files-of-other-species.md) | a testing model |
| N221 | [A proxy whose path has `/v1/` does not work, and a web server ends a failover](N221-proxies-paths-and-web-servers.md) | a testing model |
| N230 | [A worker that is renamed leaves its quarantine behind](N230-a-renamed-worker-leaves-its-quarantine.md) | a testing model |
| N231 | [After a reset connection, the driver starts no worker for five minutes](N231-a-reset-connection-stops-the-driver.md) | a testing model |
| N232 | [The independent checker took some failures for "not tried"](N232-the-checker-excuses-too-much.md) | a testing model |
| N233 | [An upload that comes and goes makes one of two growing answers fail](N233-an-upload-makes-a-growing-answer-fail.md) | a testing model |
| N235 | [A quoted X counts as an autosome](N235-a-quoted-x-counts-as-an-autosome.md) | a testing model |
| N236 | [A Zarr array that has lost its metadata is passed over](N236-a-zarr-array-without-its-metadata.md) | a testing model |
| N237 | [A tuple of rows selects something else than in numpy](N237-a-tuple-of-rows.md) | a testing model |
| N238 | [A dosage without a digit is read as 0](N238-a-dosage-without-a-digit.md) | a testing model |
| N239 | [After `up --ray`, a folder never starts without that Ray again](N239-up-never-gets-its-head-back.md) | a testing model |
| N240 | [A cut chunk of VCF Zarr is read as other calls](N240-a-cut-zarr-chunk.md) | a testing model |
| N241 | [A position is read in part](N241-positions-are-read-in-part.md) | a testing model |
| N242 | [A full temporary disk hides htslib's complaints](N242-a-full-disk-hides-damage.md) | a testing model |
| N243 | [With stderr closed, remarks end up among the data](N243-a-closed-stderr.md) | a testing model |
| N244 | [A `.pvar` that has lost an ALT gives wrong calls](N244-a-pvar-that-has-lost-an-alt.md) | a testing model |
| N245 | [`--align` takes a reference base for a deletion that a `.bim` lists the other way round](N245-a-deletion-that-a-bim-lists-the-other-way.md) | a testing model |
| N246 | [Dosages on another species' numbered X are read as diploid](N246-dosages-on-a-numbered-x.md) | a testing model |
| N247 | [An array with `REF`, `ALT` and `counted` is refused](N247-an-array-that-counts-alt-is-refused.md) | a testing model |
| N248 | [An address that once answered 404 stays written off](N248-an-address-stays-written-off.md) | a testing model |
| N249 | [A square table is transposed on one coordinator's word](N249-a-square-table-is-transposed.md) | a testing model |
| N260 | [A right ledger disk is overwritten if its last changes were confirmed without the store](N260-a-disk-with-changes-made-without-the-store-is-overwritten.md) | a testing model |
| N261 | [`kinmul archive` succeeds while the ledger or the store is on an old disk](N261-archive-succeeds-on-an-old-disk.md) | a reviewing model |
| N262 | [A new store is called full after a restore, since the former one was](N262-a-restored-store-is-called-full.md) | a reviewing model |
| N263 | [A waiting job's lost tiles keep the store "full" for ever](N263-lost-tiles-keep-the-store-full.md) | a testing model |
| N264 | [Another branch's erasure ends shares that were given later](N264-another-branchs-erasure-ends-later-shares.md) | a testing model |
| N265 | [A dead store node's copies are never made again once others were taken out](N265-no-repair-after-nodes-were-taken-out.md) | a testing model |
| N266 | [`restore --despite-damage` does not record the cohorts that it knows to be damaged](N266-a-restore-does-not-record-damaged-cohorts.md) | a testing model |
| N280 | [A negative period would delete tables at once](N280-a-negative-period-deletes-at-once.md) | a testing model |
| N281 | [A copy of a Ceph node's folder from its last second is taken for the current one](N281-a-recent-copy-of-a-store-disk-is-trusted.md) | a test |
| N290 | [Ceph gives up several store nodes while nobody checks the room](N290-ceph-gives-up-nodes-while-nobody-checks-the-room.md) | a testing model |
| N330 | [A file of variant sites alone loses relatives without a word](N330-a-file-of-variant-sites-loses-relatives.md) | a testing model |
| N331 | [Sound VCFs are called damaged](N331-sound-vcfs-are-called-damaged.md) | a testing model |
| N332 | [Filesets that plink2 reads are refused for a wrong cause](N332-plinks-filesets-are-refused.md) | a testing model |
| N333 | [VCF Zarr from bio2zarr is refused without a remedy](N333-bio2zarrs-folders-are-refused.md) | a testing model |
| H1 | [A cut-off machine stops a textbook job](H1-a-cut-off-machine-stops-a-textbook-job.md) | a reviewing model |
| H2 | [A cut-off worker remakes its own tile for ever](H2-a-cut-off-worker-remakes-its-own-tile-for-ever.md) | a reviewing model |
| H3 | [One hanging disk stops jobs](H3-one-hanging-disk-stops-jobs.md) | a reviewing model |
| H4 | [A sick ledger primary is never replaced](H4-a-sick-ledger-primary-is-never-replaced.md) | a reviewing model |
| H5 | [A cut-off standby blocks two healthy ledger nodes](H5-a-cut-off-standby-blocks-two-healthy-ledger-nodes.md) | a reviewing model |
| H6 | [Old tiles fill the workers' room after a takeover](H6-old-tiles-fill-the-workers-room-after-a-takeover.md) | a reviewing model |
| H7 | [A short pause of a head restarts jobs](H7-a-short-pause-of-a-head-restarts-jobs.md) | a reviewing model |
| H8 | [Counting a very wide cohort cuts the coordinator off](H8-counting-a-very-wide-cohort-cuts-the-coordinator-off.md) | a reviewing model |
| H9 | [One sick machine fails sound jobs and uploads](H9-one-sick-machine-fails-sound-jobs-and-uploads.md) | a reviewing model |
| H10 | [A flaky sender gets sound workers quarantined](H10-a-flaky-sender-gets-sound-workers-quarantined.md) | a reviewing model |
| H11 | [A done table cannot be read while its holders cannot reach the store](H11-a-done-table-cannot-be-read-while-its-holders-cannot-reach-the-store.md) | a reviewing model |
| H12 | [An object that can never be read is never given up](H12-an-object-that-can-never-be-read-is-never-given-up.md) | a reviewing model |
| H13 | [A job is half-run with one of two machines lost](H13-a-job-is-half-run-with-one-of-two-machines-lost.md) | a reviewing model |
| H14 | [A clock that is put back stalls a dead owner's job](H14-a-clock-that-is-put-back-stalls-a-dead-owners-job.md) | a reviewing model |
| H15 | [`up --tls` on an existing folder breaks the folder](H15-up-tls-on-an-existing-folder-breaks-the-folder.md) | a reviewing model |
| H16 | [A disk filled at one stroke never opens again](H16-a-disk-filled-at-one-stroke-never-opens-again.md) | a reviewing model |
| H17 | [A large job waits for room for ever](H17-a-large-job-waits-for-room-for-ever.md) | a reviewing model |
| H18 | [A ledger node never starts again beside its orphaned PostgreSQL](H18-an-orphaned-postgresql.md) | a reviewing model |
| S1 | [A revoked token works on a resumed machine](S1-a-revoked-token-after-a-pause.md) | a reviewing model |
| S2 | [Another account on the machine gets the administrator's token](S2-another-account-on-the-machine.md) | a reviewing model |
| S3 | [Anybody without a token can fill the store machine's disk](S3-unsigned-forms-fill-the-disk.md) | a reviewing model |
| S4 | [Erased genotypes stay in former workers' caches](S4-erased-genotypes-stay-in-former-workers-caches.md) | a reviewing model |
| S5 | [One empty upload reserves the whole store](S5-one-empty-upload-reserves-the-whole-store.md) | a reviewing model |
| S6 | [Small requests take gigabytes of a coordinator](S6-small-requests-take-gigabytes-of-a-coordinator.md) | a reviewing model |
| S7 | [A small upload fills a worker's memory](S7-a-small-upload-fills-a-workers-memory.md) | a reviewing model |
| S8 | [One user's unreadable chunks stall all uploads](S8-one-users-unreadable-chunks-stall-all-uploads.md) | a reviewing model |
| S9 | [Labels escape the quota](S9-labels-escape-the-quota.md) | a reviewing model |
| S10 | [One user takes all of the ledger's connections](S10-one-user-takes-all-of-the-ledgers-connections.md) | a reviewing model |
| S11 | [Half-sent requests crash a coordinator, or get others' jobs failed](S11-half-sent-requests.md) | a reviewing model |
| R2 | [Python lacks the command line's notes](R2-notes-in-python.md) | a reviewing model |
| R3 | [A claim does not check its owner](R3-a-claim-does-not-check-its-owner.md) | a reviewing model |
| R4 | [Cohorts are never scrubbed, and erasure's periods can clash](R4-cohorts-are-never-scrubbed-and-erasures-periods-can-clash.md) | a reviewing model |
| R6 | [A wrong reason for waiting, and two more small faults](R6-a-wrong-reason-for-waiting-and-two-more-small-faults.md) | a reviewing model |
| R8 | [Doubts about the latest fixes](R8-doubts-about-the-latest-fixes.md) | a testing model |
| R9 | [Leads in the latest fixes](R9-leads-in-the-latest-fixes.md) | a testing model |
| T1 | [The test of a paused worker counted the wrong bytes](T1-the-test-of-a-paused-worker.md) | a reviewing model |
| T2 | [The history test excuses too much](T2-the-history-test-excuses-too-much.md) | a reviewing model |
| T3 | [The storm lacks some kinds of fault](T3-the-storm-lacks-some-kinds-of-fault.md) | a reviewing model |
| T4 | [A test's disk image gives EIO after its power cut](T4-a-remounted-image-gives-eio.md) | a reviewing model |
| T5 | [A store node that returns may be the last to erase](T5-a-returning-node-erases-late.md) | a reviewing model |
| T6 | [Tests that may fail by chance](T6-tests-that-may-fail-by-chance.md) | a reviewing model |
| N234 | [A result of a cohort that was once shared with everyone reaches a group's later members](N234-a-group-passes-a-deleted-cohort-on.md) | a testing model |
| N355 | [`--method gcta` counts markers with one allele, which GCTA leaves out](N355-gcta-counted-monomorphic-markers.md) | a reviewing model |
| N356 | [one machine that joins gets every job refused](N356-a-machine-that-joins-gets-jobs-refused.md) | a reviewing model |
| N282 | [A colleague's job keeps an erased user's genotypes](N282-a-colleagues-job-keeps-erased-genotypes.md) | a testing model |
| N345 | [A sample with few calls has dozens of relatives, and the worse duplicate is kept](N345-few-calls-make-relatives.md) | a testing model |
| N346 | [The web page searches only the closest pairs, and rounds ties its own way](N346-the-page-searches-only-the-closest-pairs.md) | a testing model |
| N365 | [The service calls a sheep's autosomes X, Y and MT](N365-sheeps-autosomes-are-called-x.md) | a testing model |
| N366 | [Variables in a node's environment decide where genotypes go](N366-the-environment-redirects-the-store.md) | a reviewing model |
| N367 | [A bucket with versions keeps every deleted genotype](N367-a-bucket-with-versions-erases-nothing.md) | a reviewing model |
| N368 | [A web server that answers 400, 401 or 403 ends a client's failover](N368-a-web-servers-refusal-ends-a-failover.md) | a testing model |
| N310 | [Behind PgBouncer, jobs are accepted with `synchronous_commit = off`](N310-a-pooler-spreads-a-sessions-settings.md) | a reviewing model |
| N311 | [With `host=a,b` and one port, a frozen first host hides the primary](N311-a-frozen-host-hides-the-primary.md) | a reviewing model |
| R5 | [A restore revives tokens, and Ray's users can reach a coordinator on their node](R5-a-restore-revives-tokens-and-three-more-ways-in.md) | a reviewing model |
| N300 | [A backup exits with 0 although no sound copy of an object is left](N300-a-backup-without-a-sound-copy.md) | a testing model |
| N301 | [An audit entry of the same number hides another branch's `unshare`](N301-an-equal-number-hides-an-unshare.md) | a testing model |
| N320 | [A period, size or count that cannot work was accepted](N320-settings-out-of-range.md) | a testing model |
| N321 | [A node that Slurm pre-empts does not archive its tiles](N321-a-preempted-node-does-not-archive.md) | a testing model |
| N369 | [A refusal leaves an unfinished filtered cohort in the quota](N369-a-refusal-leaves-a-half-filtered-cohort.md) | a testing model |
| N370 | [Beside a long job, a researcher's tiny jobs pay for another's batch](N370-tiny-jobs-pay-for-anothers-batch.md) | a testing model |
| N371 | [On MinIO uploads stay off, its quota is an outage, and a denial is a full store](N371-minios-answers-are-misread.md) | a reviewing model |
| N380 | [A sparse relationship matrix gets tiles of 8 x 8, and stalls other jobs](N380-a-sparse-matrix-gets-tiny-tiles.md) | the independent check |
| N381 | [A gateway answers from an old ledger](N381-a-gateway-answers-from-an-old-ledger.md) | the independent check |
| N382 | [Small jobs wait behind a long one that has few multiply-adds](N382-a-narrow-job-is-not-passed.md) | the independent check |
| N383 | [The watchdog blames time for a step that runs away with memory](N383-the-watchdog-names-the-wrong-limit.md) | a test |
| N384 | [A stopped Ceph node can crash as it exits](N384-a-stopped-ceph-node-crashes-as-it-exits.md) | a test |
| N385 | [The check of a relationship matrix can take more memory than was planned](N385-a-check-passes-its-planned-memory.md) | a test |
| N580 | [A job can wait for ever for a batch that every member leaves to the others](N580-a-batch-that-nobody-takes.md) | a run on 600 workers |
| N650 | [On a full network, a long job does without most of its workers](N650-a-full-network-costs-a-job-its-workers.md) | a run on 1,000 workers |
| N630 | [A named textbook code was refused at four million markers](N630-a-textbook-code-refused-for-many-markers.md) | the independent check |
| N500 | [Pairs of an earlier version are adopted without their samples' calls](N500-adopted-pairs-without-their-calls.md) | the independent check |
| N501 | [`--new` calls every old ID that two cohorts share a swap](N501-new-pairs-and-false-swaps.md) | the independent check |
| N620 | [A list of only the new pairs passes for a list of all](N620-new-pairs-pass-for-all.md) | a reviewing model |
| N502 | [An unfinished batch outlives its cohort as an ordinary upload](N502-a-batch-outlives-its-cohort.md) | the independent check |
| N600 | [A small job does not quarantine its faulty worker](N600-a-faulty-worker-is-not-quarantined.md) | a test |
| R1 | [Small jobs were slow after a power cut of 330 workers](R1-small-jobs-were-slow-after-a-power-cut-of-330-workers.md) | a reviewing model |
| R7 | [Three stalls that were seen rarely](R7-three-stalls-that-were-seen-rarely.md) | a reviewing model |
| R10 | [Leads that nobody has followed](R10-leads-that-nobody-has-followed.md) | a testing model |
| N601 | [The model of ancestry outlives its cohort and its job](N601-the-model-of-ancestry-outlives-its-cohort.md) | a reviewing model |
| N610 | [With missing calls, a large cohort gets the components of another matrix](N610-components-of-another-matrix.md) | comparing with plink2 |
| N700 | [`--absent ref` invents calls in the cohort that has all of its own](N700-absent-ref-fills-a-whole-file.md) | a testing model |
| N701 | [`--absent ref` is ignored if a caller wrote its rejected candidates](N701-absent-ref-beside-rejected-sites.md) | a testing model |
| N702 | [Merged files, and the file of one family, pass for whole ones](N702-variant-sites-pass-unnoticed.md) | a testing model |
| N703 | [A gVCF's uncalled blocks become 0/0](N703-uncalled-blocks-become-reference.md) | a testing model |
| N704 | [Appended samples get 0/0 at sites that were dropped or never typed](N704-batches-get-reference-calls.md) | a testing model |
| N705 | [`--extract` with `--absent ref` drops only a person's variants](N705-extract-drops-only-variants.md) | a testing model |
| N706 | [`project` ignores `--absent ref`](N706-project-ignores-absent-ref.md) | a testing model |
| N707 | [Poorly called relatives are taken for a merged file](N707-relatives-taken-for-a-merged-file.md) | a testing model |
| N708 | [`--align` drops opposite homozygotes](N708-align-drops-opposite-homozygotes.md) | a testing model |
| N709 | [An array that counts the other allele loses every relative](N709-frame-counts-the-other-allele.md) | a testing model |
| N710 | [The manual's recipe for contaminated samples removes another person](N710-qc-recipe-removes-another-person.md) | a reviewing model |
| N711 | [`pcs` and `train` are paired by position although they have IDs](N711-pcs-frames-are-misread.md) | a testing model |
| N712 | [Components of NaN become 0](N712-pcs-of-nan-become-zero.md) | a testing model |
| N713 | [`train=pairs.unrelated()` takes the neighbours](N713-rows-are-read-as-ids.md) | a testing model |
| N714 | [`--remove` misses people after an append](N714-remove-misses-people-after-append.md) | a testing model |
| N715 | [A `.psam`'s SID is ignored](N715-sid-is-ignored.md) | a testing model |
| N716 | [`--mind` keeps other samples than plink2](N716-mind-keeps-other-samples.md) | a testing model |
| N717 | [A sparse panel of another species loses autosomes](N717-another-species-loses-autosomes.md) | a testing model |
| N718 | [`--extract other.bim` is refused](N718-extract-refuses-a-bim.md) | a testing model |
| N719 | [One record without GT refuses a whole VCF](N719-record-without-gt.md) | a testing model |
| N720 | [Haploid calls in Picard's BCF are read as missing](N720-picards-bcf-loses-haploid-calls.md) | a testing model |
| N721 | [X in an array from sgkit counts as an autosome](N721-sgkits-contigs-are-ignored.md) | a testing model |
| N722 | [A `.pgen` gets the IDs of an earlier `.psam`](N722-pgen-takes-an-earlier-psam.md) | a testing model |
| N723 | [A marker with a negative position counts in VCF Zarr](N723-negative-positions-in-vcf-zarr.md) | a testing model |
| N724 | [The one matcher of samples takes strangers, and refuses plain lists](N724-the-new-matcher-goes-too-far.md) | a testing model |
| N725 | [`Client.submit` pairs columns by position without a warning](N725-submit-pairs-by-position-in-silence.md) | a testing model |
| N726 | [The new tests of a file's kind miss two kinds, and refuse two sound ones](N726-the-new-judgements-misjudge.md) | a testing model |
| N741 | [PC-Relate loses the duplicates among inbred lines](N741-pc-relate-loses-inbred-duplicates.md) | a testing model |
| N742 | [With two platforms, `pca --approx` distorts even strong components](N742-approx-distorts-strong-components.md) | a testing model |
| N743 | [One nearly empty sample makes a PCA fail](N743-pca-fails-on-a-nearly-empty-sample.md) | a testing model |
| N744 | [PC-Relate is refused for 800,000 markers on workers of 2 GiB](N744-pc-relate-refuses-an-arrays-markers.md) | a testing model |
| N745 | [A sparse matrix of two platforms lists chance entries without a note](N745-chance-entries-of-two-platforms.md) | a testing model |
| N746 | [A lookup in a stored panel hides its poorly called samples](N746-lookup-hides-poorly-called-samples.md) | a testing model |
| N747 | [An unrelated set is smaller than plink2's](N747-unrelated-set-smaller-than-plink2s.md) | a testing model |
| N748 | [During an upgrade, an earlier client writes a wrong `.grm.N.bin`](N748-earlier-client-writes-wrong-counts.md) | a testing model |
| N749 | [`verify` passes a PC-Relate list that has lost relatives](N749-verify-passes-lost-pc-relate-pairs.md) | a testing model |
| N750 | [`verify` believes any `.pcs` file](N750-verify-believes-any-components.md) | a testing model |
| N751 | [`verify` does not read SAIGE's IDs, or a list's notes](N751-verify-skips-files.md) | a testing model |
| N752 | [An output replaces a list or a file of components](N752-outputs-replace-inputs.md) | a testing model |
| N753 | [GCTA and SAIGE misread IDs with spaces](N753-spaced-ids-spoil-matrix-files.md) | a testing model |
| N754 | [The web page lacks the command line's warnings](N754-the-page-lacks-warnings.md) | a testing model |
| N755 | [The web page's downloads differ from `fetch`'s](N755-the-pages-files-differ.md) | a testing model |
| N756 | [The web page's legends miscount who trained](N756-the-pages-legends-are-wrong.md) | a testing model |
| N757 | [A job takes stored loadings for genotypes](N757-loadings-pass-for-genotypes.md) | a testing model |
| N758 | [One sample without calls blanks the heat map](N758-a-heat-map-of-one-colour.md) | a testing model |
| N759 | [An unrelated set keeps identical inbred lines](N759-identical-lines-are-unrelated.md) | a reviewing model |
| N760 | [A projection from a few calls is saved without a note](N760-a-projection-of-ten-calls.md) | a reviewing model |
| N780 | [A repeated append adds its batch twice](N780-a-repeated-append-adds-its-batch-twice.md) | a testing model |
| N781 | [A cohort is called private while an earlier version is shared](N781-a-cohort-is-called-private-while-an-earlier-version-is-shared.md) | a testing model |
| N782 | [A late share undoes an unsharing across an append](N782-a-late-share-undoes-an-unsharing-across-an-append.md) | a testing model |
| N783 | [`kinmul unshare` and `groups remove` leave a waiting request alive](N783-kinmul-unshare-and-groups-remove-leave-a-waiting-request-alive.md) | a testing model |
| N784 | [A late deletion takes a batch that was appended afterwards](N784-a-late-deletion-takes-a-batch-that-was-appended-afterwards.md) | a testing model |
| N785 | [Erasing a user loses a colleague's done result](N785-erasing-a-user-loses-a-colleagues-done-result.md) | a testing model |
| N786 | [Deleting an earlier version erases a colleague's named cohort](N786-deleting-an-earlier-version-erases-a-colleagues-named-cohort.md) | a testing model |
| N787 | [The log of a name hides the uses of earlier versions](N787-the-log-of-a-name-hides-the-uses-of-earlier-versions.md) | a reviewing model |
| N788 | [A deleted batch stays in the store, outside the quota](N788-a-deleted-batch-stays-in-the-store.md) | a testing model |
| N789 | [A cohort of 4,096 versions cannot be deleted, and slows everybody](N789-a-cohort-of-4096-versions-cannot-be-deleted.md) | a testing model |
| N790 | [Refused requests end a share, or turn a view into a copy](N790-refused-requests-end-a-share.md) | a testing model |
| N791 | [A late copy of an upload's beginning holds the quota for a day](N791-a-late-copy-of-an-uploads-beginning-holds-the-quota-for-a-day.md) | a testing model |
| N792 | [A view of a view is a whole copy](N792-a-view-of-a-view-is-a-whole-copy.md) | a testing model |
| N793 | [The page's Delete leaves earlier versions stored and shared](N793-the-pages-delete-leaves-earlier-versions-stored-and-shared.md) | a testing model |
| N794 | [The next user of a tab sees the last one's cohorts](N794-the-next-user-of-a-tab-sees-the-last-ones-cohorts.md) | a testing model |
| N795 | [The page's form submits another cohort than was chosen](N795-the-pages-form-submits-another-cohort-than-was-chosen.md) | a testing model |
| N796 | [The page blames the coordinator for an odd token, and has other small faults](N796-the-page-blames-the-coordinator-for-an-odd-token.md) | a testing model |
| N797 | [Forgetting a machine late undoes a confirmed draining](N797-forgetting-a-machine-late-undoes-a-confirmed-draining.md) | a reviewing model |
| N798 | [The page waits for a frozen gateway, and for ever after one failed request](N798-the-page-waits-for-a-frozen-gateway.md) | a testing model |
| N799 | [The page's search cannot find a short ID](N799-the-pages-search-cannot-find-a-short-id.md) | a testing model |
| N800 | [A colleague's failed job keeps an erased user's sample IDs](N800-a-failed-job-keeps-an-erased-users-sample-ids.md) | a testing model |
| N801 | [A view is deleted with its grandparent, though its parent lives](N801-a-view-goes-with-its-grandparent.md) | a testing model |
| N820 | [With no worker registered, a new job gets HTTP 500](N820-an-empty-pool-answers-500.md) | a testing model |
| N821 | [Without live workers, a matrix or an upload blames the coordinator](N821-absent-workers-are-blamed-on-the-coordinator.md) | a testing model |
| N822 | [A PCA never ends if its leaders stall](N822-a-pca-never-ends-if-its-leaders-stall.md) | a testing model |
| N823 | [After a power cut, a PCA stays on the first workers that return](N823-a-pca-keeps-the-first-workers-that-return.md) | a testing model |
| N824 | [A PCA's steps go back, and its plan gives a wrong tolerance](N824-a-pcas-report-is-wrong.md) | a testing model |
| N825 | [A grown cohort's job waits for paused workers](N825-a-grown-cohorts-job-waits-for-paused-holders.md) | a testing model |
| N826 | [A resumed upload confirms a chunk that has rotted](N826-a-resumed-upload-confirms-a-rotten-chunk.md) | a testing model |
| N827 | [A paused worker, or a small one that joins, gets a PCA refused](N827-a-paused-or-small-worker-gets-a-pca-refused.md) | a testing model |
| N828 | [Requests within the stated limits are refused](N828-requests-within-the-limits-are-refused.md) | a testing model |
| N829 | [One user's completions stall all submissions, or take the coordinator's memory](N829-completions-stall-other-users.md) | a testing model |
| N830 | [An append while the store hangs blames the coordinator](N830-a-hung-store-is-blamed-on-the-coordinator.md) | a reviewing model |
| N831 | [Later jobs take a large job's room for ever](N831-later-jobs-take-a-large-jobs-room.md) | a testing model |
| N832 | [A small `worker.tile_bytes` stalls a table or a PCA for ever](N832-little-room-for-tiles-stalls-jobs.md) | a testing model |
| N833 | [A matrix of 230,000 markers is refused where one of 270,000 is computed](N833-fewer-markers-do-not-fit.md) | a testing model |
| N834 | [`kinship --new` is refused for the room of all pairs](N834-new-pairs-reserve-the-room-of-all.md) | a testing model |
| N835 | [Slow reads never reach their alert](N835-slow-reads-raise-no-alert.md) | a testing model |
| N836 | [One tiny worker makes a grown cohort compute all old pairs again](N836-a-tiny-worker-ends-the-reuse-of-old-pairs.md) | a reviewing model |
| N837 | [A table that cannot fit beside its own cohort waits for ever](N837-a-table-waits-for-its-own-cohorts-room.md) | a testing model |
| N838 | [Three users' half-sent completions keep out everybody's requests](N838-large-bodies-keep-out-small-ones.md) | a testing model |
| N839 | [A disputed PCA still waits after the faulty machine is repaired](N839-a-disputed-pca-outlasts-the-repair.md) | a testing model |
| N840 | [A takeover quarantines a mended and released worker again](N840-a-takeover-undoes-a-release.md) | a testing model |
| N860 | [An old ledger answers while the store is away](N860-an-old-ledger-answers-while-the-store-is-away.md) | a testing model |
| N861 | [One snapshot of one machine drops an accepted job unnoticed](N861-one-snapshot-drops-an-accepted-job.md) | a testing model |
| N862 | [A late DELETE takes a version that was confirmed after `accept-loss`](N862-a-late-delete-takes-a-version-after-accept-loss.md) | a testing model |
| N863 | [A ledger copied with `pg_dump` deletes the original's cohorts](N863-a-dumped-ledger-deletes-the-originals-cohorts.md) | a testing model |
| N864 | [`accept-loss` revives revoked tokens and ended shares](N864-accept-loss-revives-a-revoked-token.md) | a testing model |
| N865 | [After `accept-loss`, an erased user's genotypes stay in the store](N865-accept-loss-leaves-erased-genotypes.md) | a testing model |
| N866 | [The scrub falls behind its period, and nothing says so](N866-the-scrub-falls-behind-its-period.md) | a testing model |
| N867 | [A proxy's 404 is taken for lost data](N867-a-proxys-404-is-taken-for-lost-data.md) | a testing model |
| N868 | [A repair insists on a rotten copy of the genotypes](N868-a-repair-insists-on-a-rotten-cohort.md) | a testing model |
| N869 | [A slow backup takes deletions for losses](N869-a-backup-takes-deletions-for-losses.md) | a testing model |
| N870 | [After an old store disk, only five lost cohorts are named](N870-lost-cohorts-are-not-named.md) | a testing model |
| N871 | [`accept-loss` fails for an emptied store](N871-accept-loss-fails-for-an-emptied-store.md) | a testing model |
| N872 | [With several rotten tiles, each reading fails at the next](N872-rotten-tiles-are-mended-one-a-try.md) | a testing model |
| N873 | [An append confirms a version of a cohort that is known to be damaged](N873-an-append-confirms-a-version-of-a-damaged-cohort.md) | a testing model |
| N874 | [One user's reports of damage keep out the others' repairs](N874-one-users-reports-keep-out-others-repairs.md) | a reviewing model |
| N875 | [A throttled prefix is taken for a lost cohort](N875-slow-down-is-taken-for-a-lost-cohort.md) | a testing model |
| N876 | [A restore or `accept-loss` erases what was filtered from a colleague's cohort](N876-ending-all-access-erases-colleagues-filtered-cohorts.md) | a testing model |
| N877 | [A cohort that grows daily, and whose former versions are deleted, is never reread](N877-a-tidied-growing-cohort-is-never-scrubbed.md) | a testing model |
| N900 | [Ray's head calls outside addresses as it starts](N900-a-head-calls-outside.md) | a testing model |
| N901 | [One old disk of a stopped store node erases cohorts](N901-a-cold-snapshot-vouches-for-itself.md) | a testing model |
| N902 | [The firewall leaves the store open to outsiders](N902-the-firewall-leaves-the-store-open.md) | a testing model |
| N903 | [One name without an address keeps every node from starting](N903-a-lost-name-stops-every-restart.md) | a testing model |
| N904 | [With a public certificate for the API, no worker starts](N904-own-certificate-keeps-workers-out.md) | a testing model |
| N905 | [With the operator's certificate, one paused gateway fails half of all reads](N905-own-certificate-ends-failover.md) | a testing model |
| N906 | [A proxy's 404 refuses a job that runs](N906-a-proxys-404-refuses-an-accepted-job.md) | a testing model |
| N907 | [Proxy variables for other programs crash the client](N907-proxy-variables-crash-the-client.md) | a testing model |
| N908 | [Dask's workers lack the cluster's authority](N908-dasks-workers-lack-the-authority.md) | a testing model |
| N909 | [A Ceph node with damaged files never heals, and stops the store at the next power cut](N909-a-damaged-ceph-node-stops-the-store.md) | a testing model |
| N910 | [A new Slurm allocation ends a quarantine](N910-a-new-allocation-ends-a-quarantine.md) | a testing model |
| N914 | [The test of an impostor at a gateway's port fails on a busy machine](N914-the-impostors-test-minds-a-probe.md) | a testing model |
| N940 | [One blank block on one ledger disk loses done jobs, and gives another job's table](N940-a-blank-block-of-the-ledger.md) | a testing model |
| N941 | [One flipped bit on one ledger disk crashes every coordinator](N941-one-bit-of-the-ledger-crashes-coordinators.md) | a testing model |
| N1080 | [Blank blocks of indexes and of `totals`, and those that were filled again, go unseen](N1080-blank-blocks-that-were-not-searched.md) | a testing model |
| N841 | [Reuse keeps a waiting job's room for ever](N841-reuse-keeps-a-waiting-jobs-room.md) | a testing model |
| N1120 | [An upload is confirmed on one machine's count of its calls](N1120-an-upload-rests-on-one-machines-count.md) | a reviewing model |
| N1121 | [A bug in a reducer is the same on both machines, so its wrong tile passes](N1121-a-reducers-bug-passes-the-check.md) | a reviewing model |
| N1122 | [One slow or lost worker holds up an exact PCA](N1122-a-slow-keeper-slows-an-exact-pca.md) | a reviewing model |
| N1123 | [A textbook job comes to a standstill while workers come and go](N1123-a-textbook-job-crawls-under-churn.md) | a reviewing model |
| N1124 | [Workers with many cores get a large job cut into countless small tiles](N1124-many-cores-give-small-tiles.md) | a reviewing model |
| N1125 | [A fetch for a deleted cohort fails another user's task](N1125-a-deleted-cohort-fails-anothers-task.md) | a testing model |
| N1126 | [A tally takes twice a worker's memory](N1126-a-tally-takes-twice-a-workers-memory.md) | a testing model |
| N1127 | [A textbook job keeps a tile in one rack, and waits for a store that is down](N1127-a-textbook-tile-stays-in-one-rack.md) | a testing model |
| N1128 | [A tile keeps its room after a takeover, and a first matrix is not accepted without the store](N1128-a-takeover-and-a-first-matrix-wait.md) | a reviewing model |
| N1129 | [PC-Relate is refused for the quota only after all its other jobs](N1129-pc-relate-is-refused-late.md) | a reviewing model |
| N1137 | [Four tests of stalls and of spoilt chunks had been weakened](N1137-tests-of-stalls-were-weakened.md) | a reviewing model |
| N1082 | [The audit log of a name omits the versions that have been collected](N1082-the-log-of-a-name-omits-collected-versions.md) | a reviewing model |
| N1083 | [A view that is made while its parent is being named is deleted with its grandparent](N1083-a-view-that-is-made-while-its-parent-is-named.md) | a reviewing model |
| N1084 | [Deleted genotypes can stay for good in a kept SeaweedFS folder, or in another cluster's bucket](N1084-deleted-genotypes-can-stay-for-good.md) | a reviewing model |
| N1160 | [An old ledger answers while the workers that know better are away](N1160-an-old-ledger-answers-while-its-witnesses-are-away.md) | a reviewing model |
| N1161 | [A cloned ledger under a copy of `cluster.toml` deletes the original's cohorts](N1161-a-cloned-ledger-deletes-the-originals-cohorts.md) | a reviewing model |
| N1162 | [A restore forgets quarantines](N1162-a-restore-forgets-quarantines.md) | a reviewing model |
| N1163 | [A change is confirmed across a swap of the ledger's disk](N1163-a-change-is-confirmed-across-a-swap-of-disks.md) | a reviewing model |
| N1164 | [A bucket with suspended versioning passes if it denies the question](N1164-suspended-versioning-passes.md) | a reviewing model |
| N1165 | [A call that waits for a comparison blames the ledger's silence](N1165-a-held-up-call-blames-the-ledger.md) | a testing model |
| N1167 | [A thawed former primary takes the ledger's lock without an election](N1167-a-thawed-primary-takes-a-free-lock.md) | a reviewing model |
| N1131 | [A leaving node takes one readable byte for an archived tile](N1131-a-leaving-node-trusts-one-byte.md) | a testing model |
| N1139 | [Workers of several machines hang, and a tile waits for two minutes](N1139-stuck-workers-keep-all-places.md) | a reviewing model |
| N1000 | [A jointly called VCF of over 20 samples loses relatives without a word](N1000-a-joint-vcf-of-over-20-samples.md) | a reviewing model |
| N1001 | [`--align` keeps a person's indels only if she is heterozygous](N1001-plink-1s-indels.md) | a reviewing model |
| N1002 | [A file of variant sites passes once PLINK 1 has converted it](N1002-variant-sites-through-plink-1.md) | a reviewing model |
| N1003 | [Two people's own files from PLINK 1 are refused](N1003-two-people-from-plink-1.md) | the test of random roads |
| N1004 | [A person's two samples are mixed up although a SID tells them apart](N1004-sids-are-lost-on-three-ways.md) | a reviewing model |
| N1005 | [`exclude` and `--align` miss the markers of a DataFrame whose columns have several levels](N1005-a-frames-level-of-names.md) | the test of random roads |
| N1006 | [A changed byte, a VCF cut between lines, a lost Zarr file of contigs and a swapped copy of an indel all pass](N1006-damage-that-passes.md) | a reviewing model |
| N1007 | [`--keep` or `--remove` hides that a joint VCF with rejected candidates has only variant sites](N1007-keep-hides-variant-sites.md) | the test of random roads |
| N1008 | [New jobs on a merged VCF that an earlier version stored make strangers relatives](N1008-an-earlier-merged-cohort-passes.md) | a testing model |
| N1009 | [`keep=pairs.unrelated()` keeps relatives if samples share an ID, or have none](N1009-an-unrelated-set-keeps-relatives.md) | a testing model |
| N1011 | [`--method gcta` was never compared with GCTA, no other program had read the matrix files, and `DP:GT` is not read as plink2 reads it](N1011-no-other-program-has-read-the-matrices.md) | a reviewing model |
| N1010 | [`--prefer` misses the people of an appended VCF](N1010-prefer-misses-an-appended-vcf.md) | a testing model |
| N1012 | [An array that counts the other allele at some markers is believed against a file](N1012-a-frame-that-counts-the-minor-allele.md) | a reviewing model |
| N1013 | [An undeclared species loses autosomes if its panel has no marker on some chromosome](N1013-another-species-without-chromosome-22.md) | a reviewing model |
| N1040 | [PC-Relate loses the relatives that `--train` includes](N1040-relatives-in-train-are-lost.md) | a testing model |
| N1041 | [`verify` rejects a right list of new pairs that names an earlier sample as poorly called](N1041-verify-rejects-new-pairs.md) | a testing model |
| N1042 | [`verify --batch` refuses a right result if an upload or a batch was filtered by itself](N1042-verify-filters-a-grown-cohort-as-a-whole.md) | a reviewing model |
| N1043 | [`verify` takes PC-Relate's components and training set from the service](N1043-verify-trusts-the-services-components.md) | a reviewing model |
| N1044 | [`verify` cannot check a list of `--unrelated`](N1044-verify-never-reads-an-unrelated-set.md) | a reviewing model |
| N1045 | [`verify` can miss an omitted principal component](N1045-verify-misses-an-omitted-component.md) | a reviewing model |
| N1046 | [Chance pairs push strangers out of the training set and of `--unrelated`](N1046-chance-pairs-prune-unrelated-sets.md) | a reviewing model |
| N1047 | [A PCA places a sample by a few calls without a note](N1047-a-pca-places-a-sample-by-nine-calls.md) | a reviewing model |
| N1048 | [Saving to a full disk gives a bare `OSError`](N1048-a-full-disk-gives-a-bare-oserror.md) | a testing model |
| N1049 | [A result's plan, `/pairs` and `/text` rest on one coordinator's word](N1049-a-plan-on-one-coordinators-word.md) | a reviewing model |
| N1050 | [Weak components might exceed 10⁻⁴, and some jobs fail where plink2 answers](N1050-weak-components.md) | a reviewing model |
| N1051 | [Degrees ignore linkage, and up to 0.004% of strangers are named relatives](N1051-strangers-are-named-relatives-by-chance.md) | a reviewing model |
| N1052 | [A `.kin0` of `--new` has no mark of its own](N1052-a-list-of-new-pairs-has-no-mark.md) | a reviewing model |
| N1053 | [`verify` refuses the PCA of a cohort that grew with `--align`](N1053-verify-aligns-a-grown-cohort-twice.md) | a testing model |
| N1130 | [Three users together, or a flood of unknown tokens, keep others out of a coordinator](N1130-three-users-or-unknown-tokens-keep-others-out.md) | a reviewing model |
| N1085 | [A refused naming, sharing, upload or submission is carried out later](N1085-a-refused-request-is-carried-out-later.md) | a testing model |
| N1086 | [A batch that an earlier client appended is added again](N1086-a-batch-of-an-earlier-client-is-added-again.md) | a testing model |
| N1203 | [A token's hash, as a backup has it, was enough to sign in](N1203-a-stored-hash-signs-in.md) | a testing model |
| N1169 | [An append calls a cohort damaged after one miss](N1169-an-append-calls-a-cohort-damaged-after-one-miss.md) | a reviewing model |
| N1054 | [PC-Relate lists strangers if most samples are of a smaller array](N1054-a-smaller-array-does-not-train.md) | simulation |
| N1055 | [A list can replace a part of SAIGE's matrix, or of saved components](N1055-a-list-replaces-saiges-ids.md) | a reviewing model |
| N1204 | [A sound primary of the ledger is replaced if its supervisor gets no processor for 4 s](N1204-a-starved-supervisor-loses-its-lease.md) | a reviewing model |
| N1205 | [A store node whose files are all empty never heals, and a power cut then stops the store](N1205-a-store-node-whose-files-are-all-empty.md) | a testing model |
| N1500 | [A ledger's replica that has lost one file is elected, and stops the service](N1500-a-replica-that-lacks-a-file-leads.md) | a testing model |
| N1460 | [With the store and one rack away, no job may be accepted](N1460-a-rack-takes-most-witnesses.md) | the suite |
| N1461 | [After a crash, `up --ray` with fewer workers can wait for the former ones for ever](N1461-up-misses-its-witnesses-on-your-own-ray.md) | the suite |
| N1462 | [A lost tile is not computed again though a later version has its genotypes](N1462-a-repair-overlooks-a-deleted-version.md) | a testing model |
| N1340 | [PC-Relate overrates a parent and child if the parent is their ancestry's only fully typed sample](N1340-a-minoritys-only-typed-member.md) | a testing model |
| N1341 | [`verify` rejects a sound `.kin0` that has FIDs if it is given the same people's VCF](N1341-verify-with-the-same-peoples-vcf.md) | a testing model |
| N1342 | [A smaller array's samples are projected too far out, and PC-Relate with `--pcs N` makes them relatives](N1342-a-smaller-array-is-projected-too-far-out.md) | a testing model |
| N1343 | [PC-Relate makes siblings of all strangers of an ancestry that was typed on a small array](N1343-an-ancestry-on-a-small-array.md) | a testing model |
| N1344 | [Nearly empty samples in `--train` become PC-Relate's components](N1344-nearly-empty-samples-in-train.md) | simulation |
| N1381 | [The web page goes on saying that a tile is being recomputed](N1381-the-pages-error-outlasts-its-cause.md) | a testing model |
| N1382 | [A duplicated request to delete a job, or to forget a worker, says `not-found`](N1382-a-duplicated-deletion-says-not-found.md) | a testing model |
| N1383 | [In a Ceph bucket of an earlier version, a gateway that is frozen for a week can leave deleted genotypes](N1383-an-earlier-bucket-forgets-writes-after-a-week.md) | a reviewing model |
| N1384 | [The test of the heat map fails now and then on a busy machine](N1384-the-heat-maps-test-races-its-sign-in.md) | the suite |
| N1463 | [After a restore, a colleague's filtered cohort is erased though it is shared again in time](N1463-a-restore-still-erases-filtered-cohorts.md) | a testing model |
| N1420 | [Behind a proxy that repeats requests, a new token is issued and nobody gets it](N1420-a-repeated-request-loses-a-token.md) | a testing model |
| N1421 | [A submission that the page was refused can still run](N1421-the-pages-refused-submission-runs.md) | a reviewing model |
| N1422 | [Jobs with a minimum that together fill an S3 of unknown size all wait](N1422-answers-fill-a-store-of-unknown-size.md) | a reviewing model |
| N1346 | [`verify --batch` refuses a right table if only the batches had `--chr`, or the cohort was filtered between them](N1346-verify-misses-filters-of-a-grown-cohort.md) | a testing model |
| N1300 | [Files of variant sites pass `--align` if both count the rarer allele, or if one is a frame](N1300-variant-sites-without-a-reference-allele.md) | a testing model |
| N1301 | [`--absent ref` invents 0/0 calls at the sites that a panel's quality control removed](N1301-absent-ref-fills-a-filtered-panel.md) | a testing model |
| N1302 | [`--absent ref` makes a person 0/0 at variants that her file spells otherwise](N1302-absent-ref-overwrites-mnps.md) | a testing model |
| N1303 | [`align=True` drops the swapped markers of one person's frame, and strangers become relatives](N1303-a-frames-swapped-markers-are-dropped.md) | a testing model |
| N1304 | [The manual's recipe for contaminated samples removes a namesake, or nobody](N1304-a-reports-line-removes-a-namesake.md) | a testing model |
| N1305 | [A frame that counts the other allele is appended to a cohort that came from a frame](N1305-an-append-skips-the-test-of-alleles.md) | a testing model |
| N1306 | [At a panel's split multi-allelic sites, a person from PLINK 1 is kept only if she is heterozygous](N1306-split-sites-keep-only-heterozygotes.md) | a testing model |
| N1307 | [An earlier client is not refused where it aligns, lists or appends wrongly](N1307-an-earlier-client-stores-wrong-cohorts.md) | a testing model |
| N1308 | [A merge of families' joint VCFs passes for a whole file, and `--absent ref` is ignored for a trio in a panel](N1308-merged-families-pass-for-whole.md) | a testing model |
| N1501 | [Junk in one note stops a ledger's replica, and a stranger's answer crashes `doctor`](N1501-junk-ends-a-replica-and-the-doctor.md) | a testing model |
| N1464 | [An erasure is confirmed on a bucket with versions while that throttles](N1464-an-erasure-passes-while-s3-throttles.md) | a testing model |
| N1385 | [A filter of a sound cohort keeps giving the view that has rotted](N1385-a-filter-finds-its-rotten-view-again.md) | a testing model |
| N1423 | [On a rotten cohort a PCA never ends, and other requests blame the coordinator](N1423-requests-on-a-rotten-cohort-do-not-end.md) | a testing model |
| N1309 | [`Client.kinship` and the web page lose every relative if a stored frame counts the other allele](N1309-the-service-believes-opposite-alleles.md) | a testing model |
| N1310 | [A person who was cut out of her trio's VCF passes `--align`, and loses a third-degree relative](N1310-a-person-cut-out-of-a-trio.md) | a testing model |
| N1313 | [`--absent ref` takes inbred lines for a filtered panel](N1313-inbred-lines-seem-filtered.md) | a testing model |
| N1314 | [`--align` refuses a large typed `.bed` of crossbreds or half-sibs](N1314-typed-herds-are-refused.md) | a testing model |
| N1640 | [A request that is given up sends a paused worker 24 more bytes](N1640-an-abandoned-request-says-farewell.md) | the suite |
| N1641 | [A leaving node's archiving outlives its supervisor, and its failure is logged as routine](N1641-the-last-archiving-outlives-its-node.md) | a reviewing model |
| N1680 | [A batch of requests on damaged cohorts holds up its user's other requests](N1680-requests-on-damaged-cohorts-hold-up-their-user.md) | a testing model |
| N1700 | [The replicated store can stand still for as long as its clocks were set back](N1700-the-store-stops-after-the-clock-goes-back.md) | a testing model |
| N1600 | [A large family's `.bed` of variant sites passes for a typed herd beside another family](N1600-a-sequenced-herd-passes-for-typed.md) | a testing model |
| N1601 | [A large joint file is neither filled nor refused beside another ancestry](N1601-a-large-panel-beside-another-ancestry.md) | a testing model |
| N1602 | [`--keep` hides that a `.bed` or `.pgen` holds only variant sites, unless its samples are a multiple of four](N1602-keep-hides-a-beds-kind.md) | a testing model |
| N1604 | [An array cannot be read while another thread imports xarray](N1604-an-import-in-another-thread.md) | a testing model |
| N1605 | [`--absent ref` fills the filtered sites of a joint VCF of 8 to 25 people again](N1605-absent-ref-fills-filtered-files-again.md) | a testing model |
| N1660 | [`accept-loss` cancels a job that had only given its room back](N1660-accept-loss-cancels-a-job-that-restarted.md) | a reviewing model |
| N1661 | [A request from before a restore undoes changes that were made after it](N1661-a-late-request-outlives-a-restore.md) | a reviewing model |
| N1665 | [A reader's second entry in the audit log is not witnessed](N1665-a-second-minutes-read-is-not-witnessed.md) | a testing model |
| N1666 | [A backup exits with 0 though it has neither a result nor its cohort](N1666-a-backup-omits-a-result-and-exits-0.md) | a testing model |
| N1620 | [PC-Relate finds 16 components in noise if most samples lack the rare markers](N1620-an-array-without-rare-markers-makes-components.md) | simulation |
| N1622 | [With `--pcs N`, an ancestry on a small array does not train, and failed samples of a large cohort do](N1622-pcs-n-drops-a-small-array-again.md) | a testing model |
| N1623 | [`verify` refuses a right table of two cohorts if one of them was filtered by itself](N1623-verify-filters-both-cohorts.md) | a reviewing model |
| N1606 | [`--absent ref` is ignored for a merged VCF that was stored with `--absent missing`](N1606-absent-ref-is-ignored-for-a-stored-merge.md) | a testing model |
| N1667 | [A restored quarantine still keeps the jobs of a pool of one machine waiting](N1667-a-restored-quarantine-stops-one-machine.md) | a testing model |
| N1701 | [A late `start-anyway` lets a store node skip its next wait](N1701-start-anyway-outlasts-its-wait.md) | a testing model |
| N1624 | [Default PC-Relate makes relatives of strangers in a minority that is more diverse than the cohort](N1624-a-diverse-minority-makes-components-of-noise.md) | a testing model |
| N1608 | [`--absent ref` fills the filtered sites of a joint VCF of two to four people](N1608-absent-ref-fills-a-filtered-trio.md) | a testing model |
| N1702 | [People of another ancestry who are appended to a large joint file lose their variants](N1702-foreigners-are-appended-to-a-joint-panel.md) | a testing model |
| N1820 | [The web page's Delete removes every version of a cohort, and its Share offers to cancel the job](N1820-the-page-keeps-an-old-handler.md) | a testing model |
| N1821 | [The web page's Delete also removes a version that was appended after the question](N1821-the-page-deletes-a-version-that-it-never-showed.md) | a reviewing model |
| N1822 | [The web page lacks warnings that the command gives, and some of its labels mislead](N1822-the-page-says-less-than-the-command.md) | a testing model |
| N1823 | [The web page hides some pairs, offers other files than `fetch`, and drops the focus](N1823-small-faults-of-the-page.md) | a testing model |
| N2000 | [Requests that read a whole result can fill a coordinator's memory](N2000-whole-results-fill-a-coordinators-memory.md) | a testing model |
| N2001 | [A lookup's report gives its panel's number of markers](N2001-a-lookups-report-gives-its-panels-markers.md) | a testing model |
| N1920 | [A PCA splits one population whose panels share no marker](N1920-pca-splits-panels-that-share-no-marker.md) | a testing model |
| N1921 | [A matrix has undefined entries, and nothing says so](N1921-undefined-entries-without-a-note.md) | a testing model |
| N1922 | [VanRaden's matrix inflates the entries of a smaller chip, without a note](N1922-vanraden-inflates-a-smaller-chip.md) | a testing model |
| N1923 | [A matrix with missing calls is indefinite, and nothing says so](N1923-an-indefinite-matrix-without-a-note.md) | a testing model |
| N1924 | [A matrix's frame and a table's xarray view drop the FIDs](N1924-a-frame-drops-the-fids.md) | a testing model |
| N1925 | [`pca --train` places samples too near to zero if the training set lacks their markers](N1925-a-projection-shrinks-if-the-training-set-lacks-markers.md) | simulation |
| N1926 | [`project` places samples too near to zero if the training set lacked their markers](N1926-project-counts-markers-without-a-loading.md) | simulation |
| N1980 | [A projection shrinks if only a few training samples have some of its markers](N1980-a-few-training-samples-halve-a-projection.md) | a testing model |
| N1981 | [Every whole matrix with a missing call gives a warning in Python](N1981-every-matrix-with-a-missing-call-warns.md) | a testing model |
| N1880 | [The methods paragraph states filters that were not applied](N1880-the-methods-paragraph-states-filters-that-were-not-applied.md) | a testing model |
| N1881 | [Two builds with different answers have one version](N1881-two-builds-have-one-version.md) | a testing model |
| N2010 | [The methods paragraph says that every absent site was filled](N2010-the-paragraph-says-that-every-absent-site-was-filled.md) | a testing model |
| N2011 | [`--allow-absent-chunks` is not recorded](N2011-absent-chunks-are-not-recorded.md) | a testing model |
| N1900 | [Genotypes that are coded −1, 0 and 1 are read as missing calls](N1900-centred-genotypes-are-read-as-missing.md) | a testing model |
| N1901 | [The matrix of a species that is declared haploid is twice plink2's](N1901-a-haploid-matrix-is-twice-plink2s.md) | a testing model |
| N1902 | [`qc` calls clean admixed people contaminated, and the manual removes them](N1902-qc-calls-admixed-people-contaminated.md) | a testing model |
| N1903 | [A name in decomposed Unicode matches nobody in `--remove`](N1903-a-decomposed-name-matches-nobody.md) | a testing model |
| N1904 | [plink2's `vcf-dosage=HDS-force` is refused as fractional](N1904-plink2s-hds-is-refused.md) | a testing model |
| N1970 | [PC-Relate's review calls two people of a rare ancestry one person](N1970-the-review-calls-relatives-one-person.md) | a testing model |
| N1990 | [A centred batch without −1 is misread beside a centred cohort](N1990-a-centred-batch-without-minus-one-is-misread.md) | a testing model |
| N1991 | [Useless markers hide contamination from `qc`](N1991-useless-markers-hide-contamination-from-qc.md) | a testing model |
| N2020 | [No cohort can be deleted from a full store while too few witnesses are up](N2020-a-full-store-that-nobody-can-empty.md) | a testing model |
