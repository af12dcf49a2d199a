# The field's words, a typed interface, and a quick test run

## The problem

A reader needed a glossary of ours: crew, team, seat, lens, grain, chore, dear point, insurance, brief. "Chunk" meant both
a part of an input and a part of a table. Many type names were defined in two places. `Client.submit`, `kinship`, `dry_run` and `verify`
took `**options`, and `Job.result` returned `Any`, so neither an editor nor a type checker could help a caller.

## The words

Older entries of this journal keep the old words. This table translates them.

| before 00a331b | now |
| --- | --- |
| chunk of a table | tile |
| crew, team, seat | a job's workers, coding group, slot |
| a worker's slots | its threads, since "slot" now means a place in a job |
| lens, grain | genotype coding, block shape |
| dear point, insurance | parity point, parity task |
| chore, `Made`, doubter, garbler | tile task (decode, verify or audit), unverified tile, failed verifier, suspect decoder |
| orders, brief, line | assignment, job spec, worker session |
| patience, yardstick, a user's sweep | timeout, baseline, batch of jobs |

Some old names stay, because something outside this repository reads them:

- Stored plans keep the keys `grain` and `teams`. A plan's digest is the hash of its JSON, and it is in published provenance.
  Migrating the keys would have changed the digest of every stored plan. `tests/backup/test_upgrade.py` restores a real old backup.
- The HTTP API keeps `chunks`, `chunk_shape`, `grain` and `teams`, and the metric `chunk_checks_total` keeps its name.
- `connect(patience=)`, `KINMUL_PATIENCE` and `Table.chunk_shape` still work beside their new names.
- Placement still salts its hash with the string `crew`. Another salt would move every cohort to other machines' caches.

The renames were made by scripts, which also compared each function's set of names before and after, to catch two variables that became one.
mypy found nothing that they missed, but it does not read the tests: names in strings (`parametrize`, the safeguards' and mutants'
source patterns, patched class names) broke, and were found only by running them.

## The types

`mypy --strict` found 107 errors in 39 files. Most were a bare `NDArray`, and none was a bug. `Job` is generic in its result, so that
`client.submit(...).result()` is a `Table` and `client.kinship(...).result()` is `Pairs`. Returning their union would have made every caller test the type.
Only `client.job(id)` gives the union. Keywords are written out in each function and not shared through `Unpack[TypedDict]`, because `help()` and notebooks show only the former.
`tests/client/test_interface.py` fails for a public function that has `Any`, `**options` or an undocumented option.

## `make quick`

A list of files or a marker would go stale, and many files hold tests of both kinds. With `--quick`, an audit hook skips a test at the moment when
it would start `kinmul up`, `kinmul node` or `ray start`. It sees only the test's own children, so the demo and the Slurm script are named in its pattern too.

It was to take a minute, and took 74 s before it had grown by a third. These runs were on eight cores of a machine whose load was 35 to 90, so only the CPU-seconds say much.

| | tests that ran | CPU-s in all | collecting | safeguards | mutants | longest test, wall |
| --- | --- | --- | --- | --- | --- | --- |
| before | 2,436 | 1,220 | 221 | 365 | 211 (87 tests) | 144 s |
| no products on import, no plugins of other packages, 2,000 schedules in four processes | 2,620 | 979 | 76 | 165 | 247 (105 tests) | 42 s |
| mutants compile one path, unoptimised; one BLAS thread | 2,623 | 872 | 74 | 148 | 179 | 43 s |

Each safeguard starts pytest anew, which rewrote the assertions of Hypothesis, Schemathesis and Zarr only because they ship plugins. Without Zarr's plugin numpy was no longer loaded
when BLAS's threads were limited, and one file then took 2,656 CPU-seconds instead of 76. **Whether it now ends within a minute on 16 idle cores has not been measured.**
