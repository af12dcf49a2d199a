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

The stored size alone is no bound, as the third row shows: those tiles expand 200-fold. Nothing is cached. At first the bound was only
for each user. [The bound for all users](#an-independent-test) came later.

## What was given up

- The sentences, and the notes in a `.kin0.json` or `.grm.json` from the page, now rest on one coordinator's word. The pairs, the pictures and all
  other files still come from checked tiles, and `kinmul verify` checks the counts in those notes.
- For that reason `kinship.js` keeps its copy of the degrees. It is the check of the coordinator's `.kin0`, so it must not come from there.
- The page named up to 300 poorly called samples, and now names the command's 20. The `.kin0.json` has all.
- A PCA of over 64 MiB, or a cohort of over two million IDs, gets its remaining warnings only from the command.

## The markers of a lookup

A lookup's plan has all of its panel's markers, and only the cohort's recorded steps say how many were compared. A column in `jobs` would need a
migration, and would be empty for stored jobs. At first `kinmul status` and the page each took the number from the provenance
once the job was done. That left the panel's number in the JSON, and in every unfinished job.

Now the coordinator reads those steps when it makes a report. A subquery in the statement for jobs would have cost every job something, so it is a
query of its own. It is made only for a job with a lookup's shape whose few samples have at least one missing call each on average, as they
must if a marker was left out. The answer is remembered, so a lookup costs one more query by primary key at each coordinator. Its time was not measured.
If a failed or cancelled lookup's labels have been collected, its report gives the panel's number again.

## Columns paired by position

The manifest says if only one cohort has marker labels, so whoever fetches the result is warned too. The process that submitted the job is not warned twice.
For a result of two cohorts that takes one more query by primary key, whose cost was not measured.

## An independent test

A testing model that wrote none of the above tried it in Chromium and over HTTP.

**Memory.** Twenty users each asked twice, all at once, for the summary of a whole matrix with missing calls, which takes 11 MB as stored.
These are single runs on a shared machine with a load of about 50.

| | the coordinator before, MiB | at its peak, MiB | seconds for all 40 |
| --- | --- | --- | --- |
| a limit for each user only | 141 | 882 | 4.5 |
| three results at once, and one for each user | 161 | 277 | 5.2 |

Three is the number of offload processes, so a fourth result would only wait in memory. The price is that reading no longer overlaps that wait.
`/pairs` and `/text` had the same fault and share the bound ([N2000](bugs/N2000-whole-results-fill-a-coordinators-memory.md)). A result of up to 128 KiB
passes without waiting, unless its IDs lie in blocks. The labels that each request loads with the table's record are still limited only for each user, as they are for `/manifest`.

**What else was tried.**

| what | outcome |
| --- | --- |
| A result that is shared without its cohort | The reader gets the owner's summary, which names only samples that the result names. The cohort stays hidden, the read is in the audit log, and taking the share back ends it. |
| Unfinished, cancelled and deleted jobs | Each is refused with its reason. A job that is being repaired already had a test. A failed job was not tried. |
| The store frozen | A table's summary still came in 0.05 s. One that needs tiles gave 503 after 60 s, and worked once the store was back. |
| A whole matrix in which two samples share no marker | The service names both, as Python does. |
| Two cohorts renamed while Delete asks | Nothing is deleted. |
| Markup in IDs and in a cohort's name | It stays text. Control characters were not tried. |
| `save` with warnings as errors | Seven kinds of result of a cohort with complete calls give no warning. A list with twins or duplicates now does, after its files are written. |
| `--approx` on the page | It warns, and that now has a test. |
| The description of pairs | It began in the middle of the command's sentence, as "pairs over 8,000 markers". It is now a sentence of its own. |

**The tests that were changed.**

| before | now | verdict |
| --- | --- | --- |
| `#poorly-called` names the first and the last poor sample | the same pattern in `#summary` | As strict. |
| `#only-new` says "were not computed" | `#summary` has the whole clause, with its numbers | Stricter. |
| A repaired sparse matrix shows `#review` | it shows `#entries`, which also needs the tiles, and the summary | Stricter. |
| `#review` equals Python's review or warning, for five kinds | all descriptions and warnings equal Python's, for every result, and each expected warning is still required | Stricter in what is compared. Both sides now run the same code, so it is no longer a second implementation of the rules. |

When reports became asynchronous, `test_reasons.py` and `test_repair.py` kept their assertions. The lookup's test required the panel's number in the report, and now requires the number compared.
