# Rare failures before 0.3.0, and a second reading of changed tests

The suite has about 9,500 tests and must pass in one go. A testing model that wrote none of them looked for rare failures in those that were new since 246e624e.

**What worked.** Make the suspected delay happen, and do not wait for it. One slow step, forced, showed in two minutes what hundreds of plain runs might not.
And time the steps of a run that passes: [R2600](bugs/R2600-first-reads-hold-their-users-turns-while-witnesses-are-away.md) took 7.7 s of its 10 in such a run.

## Races in the set-up of tests

| test | race | what closes it |
| --- | --- | --- |
| `test_blame.py`, takes back a worker | [R2540](bugs/R2540-a-miscomputing-worker-was-not-quarantined-once.md) | The honest workers are held. |
| `test_old_disks.py`, one disk with every commit | Copying the primary's disk pauses it, and 1.5 s of silence depose it. The first remedy wrote one commit after the copy. But the primary can confirm that and be deposed afterwards. | The test waits until the same lease has been renewed after the pause, or a new timeline has begun. It passed with copies that were 1.4, 1.7 and 5 s slower. |
| `test_all_but_one.py`, four go on | A node that is paused for 3 s counts as away. Its copy then rightly gives no testimony, and the store waits. A copy takes 0.02 s, and with 6 s the test failed. | Ceph's flag `nodown` is set during the copy. With 6 s it now passes. |

## Tests that had been changed after they failed

| test | as strict? | what was done |
| --- | --- | --- |
| `test_limits.py`, the caches' bound | No. It bounded only the sum of four caches, which was 317 of 400 MiB, so one worker could overrun its own. And the sum is no bound at every moment: a worker learns only at its next count, every 10 s, that a neighbour has dropped a shared file. | Each worker's share must now come within its own 100 MiB. That implies the sum. |
| `test_every_cut.py`, the control for an OSD's later map | Yes. Since the stamps, the model loses nothing without that rule, and a direct test fails without it. | Nothing. |
| the same, nodes that hear of no map | Nearly. It turned from showing a loss to showing none, so nothing showed that this variant of the model can find one. | It must also find the loss if one stamp were enough. |
| N1132's two expected failures | Nearly. They could not see the fix, and their replacements do. But the one on a real ledger called `fairness.rank` itself, and left out the running job. So no test saw what admission passes on. | It now goes through admission, beside a running job. |
| N1138's expected failure | It is no replacement, and does not claim to be. The bug became a stated limit, and the new test shows that the wait remains and how it ends. | Nothing. |

## What was repeated

All of these passed, on a machine of 32 cores whose load was mostly between 30 and 90. So few runs exclude only common failures.

| tests | runs |
| --- | --- |
| the mended test of blame | 11, of which 3 on two cores |
| the tests without a cluster in 13 files, among them the link's queue, the stamps and the client's transport | 8, four at a time on two cores |
| `test_power_cut.py` | 2 |
| `test_whole_machines.py`, `test_four_nodes.py` | 1 each |
| `test_all_but_one.py`, four go on | 3 |
| `test_permits.py` | 2, on two cores |

The other tests of drills either hold the honest workers already, or submit jobs until the culprit is met. Of those, `test_drills.py` needed at most 3 of its 31 jobs, and `test_misreading.py` at most 7 of its 40.
`test_parity.py` would hang if a slow machine made parity seem not to pay. By the formula its tiles are far too small for that.

**Not closed.** A ledger's primary that stalls for 1.5 s by itself, or a store node for 3 s, still changes what those tests have set up. Only the pauses that the tests themselves cause are dealt with.
