# Checking growth, views and deputies

After d2447b9 came appends, adopted tiles, views, lookups, split markers, IDs in blocks, racks, a new last wave, deputies, quick failovers, a new PCA and PC-Relate. A model that had written none of it
reviewed the changes up to 73d0d20, and checked the running system from outside. Its verdicts are model-labelled.

## The tests that changed

Every hunk of an existing test was read. Most follow a renamed function, or have a successor that is as strict. These were weaker at 73d0d20:

| test | what was lost |
| --- | --- |
| on many cores, parity is ready when the grid is | Its limit, 1.25 times a healthy job, gained the time of a decode. One stall costs 1.44, 1.37 and 1.36 times in its three cases, so the old limit fails |
| a missing tile is decoded and checked without the coordinator | Its stalled worker. The old case never ends without a timeout, since the owner now orders each decode |
| idle members relieve the spares only if checks pile up; one checker before the last wave | That nothing is checked twice in calm. The successor allows six needless tasks a group |
| Dask replays impaired traffic | The test, along with that mode of the benchmark |

The simulator now reports silent workers after 0.15 s. That is off together with its timeouts, so the tests that claim to need no timeout still show it.

Later hunks that took a line away were read up to 22f3baf. Four fault tests had their set-up changed, and are as strict: the drills of misreading and of PC-Relate (the culprit could sit at a point without a tile),
the wrong search (now outvoted), and the tests of parity (two more watchers are off, so only the code can pass the frozen worker).
The history of unarchived tables now wants at most the empty tiles archived, and not exactly those. That is looser, but still shows that the table lies only on workers.

## What was found

| fault | found by |
| --- | --- |
| Tiles were adopted from results of 9484253, which list no poorly called samples. An unrelated set could then hold such samples | reading |
| `kinship A B --new` called every old ID that both share a possible swap | reading, then the command |
| An append whose base was deleted meanwhile became a cohort of its own, with the deleted people's last rows | reading, then Python |
| Deleting by name left a later version that had no name | reading, then Python |
| A view was cut from its parent without a look at its stored chunks, so an old disk of the store could leave holes | reading |
| A backup lacked the choice of a view that was named while its job ran | reading |
| A worker that had lived for over a minute learned nothing from running out of memory | reading |
| **Lagrange jobs failed** with a `KeyError` once a point's blocks lay in other chunks than block 0 | seed 8301 |
| Appending to a colleague's cohort was tried 100 times, and then blamed others' appends | seed 8301 |
| A named textbook code is refused at four million markers, although the changelog said that they fit | seed 8302 |
| Of two runs of one append with one key, the slower was told to choose another key, which could add the batch twice | seed 8303 |

All were fixed but the textbook code's refusal. There the changelog was narrowed instead, P68 says that it is not kept, and the script no longer asks for that code.
The last fix (77836ad) is this checker's own, so nobody independent has checked it. Also open: neither `kinship --new` nor its `verify` prints that the file has only the new pairs, and `verify` takes that from the provenance.

Nothing was found in deposing a primary, pulses, deputies' fences, loans and their tombstones, the agreement, IDs in blocks or sampled `verify`. Both inequalities of PC-Relate's screen were derived again, but not its allowance for rounding.
The review passed the kept sketches, and missed what the model that wrote them then found: a kept sketch no longer tested a later cohort's count of missing calls. It also read the line that failed Lagrange jobs, and saw nothing.
The C kernels, PCA's iteration and transport, the last wave's source and the web page were not read.

## The runs

`tests/blackbox` gained eight promises (P64 to P71), two episodes, and six scripted users who run under every episode. A scene of their own would have met one kind of fault each.
The oracle for adopted tiles takes several seconds, so it is computed once. Each round shuffles the markers, which keeps the answer and gives new chunks, so no cache can hide a lost one.

| seed | commit | layout, each with three racks | episodes | jobs | faults | reads compared | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8301 | 12f8629 | single, two coordinators, deputies | `storm`, `deputies`, `lost_rack`; ended during `power_cut` to free the machine | 1,511 | 36 | 1,618 | P33, P35, P71: the Lagrange jobs |
| 8302 | 0c08ad2 | replicated, TLS | `failovers`, `storm`, `one_of_each`, `power_cut`; ended before its restore | 573 | 52 | 900 | P39, P41, P68: the textbook code, and the colleague's append |
| 8303 | ce06f14 | as 8301 | `storm`, `deputies`, `lost_rack`, `power_cut`, `analyses/miscompute`, and a restore | 1,458 | 40 | 2,534 | P39, P64: the two runs of one append |

That is 3,542 jobs, 128 faults and 5,052 reads, beside about 450 jobs of the scripts. No run lost data, gave a wrong entry or leaked, and none was clean. In the last two, 40 jobs adopted tiles, 42 lookups ran on the panel itself and 20 jobs split their markers.
A frozen deputy cost a large job 29 s, and a killed one 3. **No run followed the last fixes,** and none has met c9fa208, which changed how the primary renews its lease.

Two faults were the scripts' own. In 8301, two died on nested calls. In 8303, the trial that loses a deleted lender's objects found none to lose, so it showed nothing. It now demands some, and has not run since.

## Not covered

Quotas on versions and loans, erasing a user who has versions, IDs in blocks under faults, hosts that are short of memory, the times of failovers, an upgrade under load, more than eight workers, and separate machines.
Deputies ran on eight workers, by a setting. Most older episodes were not played again. The scripts and the two episodes are not in CI, and have run only as often as the table says.
