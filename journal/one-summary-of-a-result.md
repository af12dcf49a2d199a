# One summary of a result, for the command, Python and the page

## The problem

The page had its own copy of each rule, in JavaScript: 122 lines of `review.js`, the statement of a matrix's method, and the test for
poorly called samples. A testing model compared 54 results with `kinmul fetch`. All files were equal, since tests compared those. But the page lacked two
warnings, and five labels said less or misled ([N1822](bugs/N1822-the-page-says-less-than-the-command.md)). This version changes
PC-Relate's review and adds warnings for matrices, and each would have needed a second copy.

Python had no single place either. The warning for `--approx` lay in the command, so Python lacked it. The warning for columns that are
paired by position was given only at submission, so nobody who fetched the result later saw it.

## The options

Only the last was built. The others were rejected by reasoning, and have no figures.

| option | why not |
| --- | --- |
| Keep the copies, and compare more in tests | A test compares only the warnings that somebody has remembered to copy. |
| Run Python in the browser | It needs an interpreter with numpy, and the page has no build step and loads nothing from outside. |
| Store the sentences when the job ends | Every job would pay for a pass over its result, also those that nobody opens. Stored results would lack them, or keep an old rule. A reused table has other sample IDs for each job. |
| Functions over arrays, which a route calls kind by kind | The route would be a second list of which warnings go with which kind, and that is the part that drifted. |
| **The coordinator opens the result with the client's own classes** | Chosen. |

Each result has `describe()` and `warnings()`. The commands print them, `save` turns the warnings into Python's, and
`GET /v1/jobs/ID/summary` returns them. For that route `open_held` gives a result its tiles from memory. A new warning is one overridden method, and reaches
the page with no further change. A job's title comes from `facts.title`, in its report.

The route first tries without any tile. It reads the tiles only if the result asks for one, so a table of any size costs one query.
Thus the route does not need to know which kinds read their entries.

## What it costs a coordinator

Only a reader of the result may ask, and the audit log records it. A user has two such requests at a time. The work runs in the
offload processes unless it is under 128 KiB. A result is read only up to 16 MiB as stored (64 MiB if dense), 128 MiB expanded, and two million IDs.
Beyond that the answer has the warnings that follow from the manifest, and says that there may be more.

These are three requests each, on a shared machine with a load of 35 on 32 cores. Meanwhile `/healthz` was asked every 5 ms.

| result | stored | seconds | slowest `/healthz`, ms |
| --- | --- | --- | --- |
| 210 pairs | 4 kB | 0.02, 0.02, 0.01 | 8, 3, 3 |
| 2.0 million pairs | 3.7 MB | 1.61, 0.71, 0.75 | 16, 10, 11 |
| 4.2 million pairs of equal samples, just within the bound | 0.6 MB | 4.66, 4.80, 5.32 | 135, 12, 13 |
| 5.1 million such pairs, beyond it | 0.8 MB | 0.04, 0.02, 0.02 | 7, 3, 4 |
| a lookup in a panel of a million, with all its IDs | 76 B | 0.30, 0.23, 0.21 | 13, 30, 12 |

The stored size alone is no bound, as the third row shows: those tiles expand 200-fold. Memory was not measured. The bound is for each user,
as the other queues' are, and not for all users together. Nothing is cached.

## What was given up

- The sentences, and the notes in a `.kin0.json` or `.grm.json` from the page, now rest on one coordinator's word. The pairs, the pictures and all
  other files still come from checked tiles, and `kinmul verify` checks the counts in those notes.
- For that reason `kinship.js` keeps its copy of the degrees. It is the check of the coordinator's `.kin0`, so it must not come from there.
- The page named up to 300 poorly called samples, and now names the command's 20. The `.kin0.json` has all.
- A PCA of over 64 MiB, or a cohort of over two million IDs, gets its remaining warnings only from the command.

## The markers of a lookup

A lookup's plan has all of its panel's markers, and only the cohort's recorded steps say how many were compared. A column in `jobs` would need a
migration, and would be empty for stored jobs. So `kinmul status` and the page take the number from the provenance once the job is done. Until
then, and in a report's `markers`, it is the panel's.

## Columns paired by position

The manifest says if only one cohort has marker labels, so whoever fetches the result is warned too. The process that submitted the job is not warned twice.
For a result of two cohorts that takes one more query by primary key, whose cost was not measured.
