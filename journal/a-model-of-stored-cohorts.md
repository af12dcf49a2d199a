# A model of stored cohorts

**Problem.** Versions, views, names and shares were each tested alone, and [a dozen bugs](one-cohort-many-versions.md) lay where two met.

| option | verdict |
| --- | --- |
| a model against the ledger alone | Built first, and kept since it needs no cluster. It had no uploads, views, names or erasures, cannot see a command that sends nothing, and cannot run on 45c0c932, whose ledger has other methods. |
| a proxy that delays requests | Which request is late would depend on timing, so a seed would not repeat. |
| the client and the commands on a real cluster, with their requests overheard | Chosen: `tests/growing/model.py`. CI plays two seeds of 100 deeds, in about 40 s each. |

After each deed it compares what every user sees, what each quota counts and what the store holds. At the end it multiplies every cohort, erases all users, and waits for an empty store.

A request that was given up may rightly take effect until its sender confirms the opposite. The model delivers it just after that, so it never has two possible states.

## What it finds on 45c0c932

The same file ran there with that commit's client. A run ends at its first fault, and all of the seeds 0 to 15 failed. Early faults hide later ones, so we also played subsets of the deeds.

| bug | deeds, and seed | what the model said |
| --- | --- | --- |
| N791, a late copy holds the quota | all, 0 | the quota counts 8 samples for 0 |
| N784, a late deletion | all, 1 and 4 | a user lacks a cohort that she had just named, or appended to |
| N792, a view of a view is a copy | all, 5 | the quota counts 6 samples for 0 |
| N787, the log hides versions | all, 6 | the log has only the newest |
| N780, a repeated append | all, 7 | a user sees one version too many |
| N783, `unshare` leaves a waiting share | uploads, appends and shares, 0 | a colleague sees the cohort |
| N781, an earlier version stays shared | the same, 1 | `unshare` is refused |
| N782, a late share across an append | the same, 4 | a colleague sees the first version |
| N786, a colleague's named cohort is erased | appends, deletions, publishing and only named filters, 2 | he lacks it after a deletion |
| N788, a deleted batch stays | the same with views, but none of views, 0 to 2 | it is still in the store after 25 s |

With the fixes, the seeds 0 to 6 passed, as did the subsets of shares and of views, with the same 25 s.

It has no failing nodes and no refusals for room, so it cannot find N785, N790 or N1085. `tests/history` appends under faults.
