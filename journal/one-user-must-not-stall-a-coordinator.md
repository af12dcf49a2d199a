# One user must not stall a coordinator

A 20 MB cohort of 20,000,000 x 4 took two coordinators out for 80 s, and a body of 120 MB of empty JSON lists stalled them for
22 s. The API and all running jobs share one event loop, so anything there that grows with a request stops everyone.

The first guess was that the planner was slow. It takes about 10 ms, also for two billion samples or p = 499. The time went into
listing the plan's 12 million tiles, and into writing a ledger row for each.

| what grew | now |
| --- | --- |
| a job's tiles | At most 262,144, counted by arithmetic. Cohorts of 200,000 x 60,000 make 2,401 to 37,436 on the pools tried, and 500,000 x 800,000 make 233,253. |
| ledger rows at acceptance | None. A tile gets its row when it is committed, so rows cost the user real work. |
| setting up a job: 0.39 s for 233,253 tiles | Large jobs are set up one at a time, with rests. |
| parsing a completion | In another process, once the upload is known to exist, by a typed decoder that stops at the first wrong value. |
| any path that ended in `/complete` took 128 MiB | Only the one route does. |
| comparing labels, and writing labels and manifests | In another process. A user has one of the three at a time. |
| listings, timelines and signed URLs | Two at a time for each user, held until the answer is read, with a rest after a costly one. |
| digests of chunks that were never sent | Confirming stops after 100 bad chunks, and one user's batches cannot fill the queue. |

Rejected: a limit on samples at upload, because the cost depends on both cohorts and on the workers' memory. A smaller limit on
bodies, because two million real markers take 71 MB. Threads, because a JSON parser holds the interpreter's lock throughout.

A bystander's 50 x 50 job, at one coordinator with three workers on eight busy cores:

| another user, again and again | median | worst |
| --- | --- | --- |
| nothing | 0.04 s | 0.07 s |
| sends 120 MB of two-letter strings | 0.08 s | 0.48 s |
| reads the labels of two million markers, on four connections | 0.04 s | 0.27 s |
| has two such cohorts compared, on two connections | 0.04 s | 0.26 s |
| starts twelve jobs of 252,000 tiles, which also fill the workers | 0.83 s | 2.54 s |

The process that parsed the strings peaked at 2.2 GB, so three users together can make a coordinator's node need about 7 GB.
There is still no limit on the rate of small requests, only on how many are open.
