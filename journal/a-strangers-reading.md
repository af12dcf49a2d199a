# A fresh reading

A model that had written none of kinmul read the README and the documents, tried their commands, and then followed one job
through the source. The kernel's C and the web page's JavaScript were not read.

## The commands worked

- `make demo` took 37 s in a fresh clone on four busy cores, with the installation.
- `pip install .` worked without a C compiler, and that client uploaded, multiplied and verified. With `[formats]` it read a VCF.
- The README's example, on 379 real people, gave the same five pairs as plink2 2.00a3.5, with the same coefficients to all six digits.

Two things did not, and are now in [the list of bugs](bugs.md): the `export` lines of `kinmul up` in a folder whose name has a space,
and a `KINMUL_TIMEOUT` that is not a number. The reading found no bug that could give a wrong result.

## What had to be decoded

| found | example | done |
| --- | --- | --- |
| The README began with polynomials, and had two tables that compared kinmul mostly with itself. | "cold, warm", "15,000²" | It now begins with what a geneticist gets. Its table and picture come from `benchmarks/results/headline.toml`. |
| Comments left out their subject, or gave the reason for something without saying what that was. | "The tiles that the store has, once those that the reader needs are among them." | Rewritten, in over a hundred files. |
| Names were metaphors. | `_pump`, `_hang_up`, `zipped`, `place`, `Turn.after` | Renamed in `coordinator/`, `engine/` and `ops/`. No public name changed. |
| Numbers stood for states. | −1 and −2 as the version of a job's description in `coordinator/owned.py` | Replaced by `None` and a flag. |
| Texts described an earlier design. | `multiply` said that a done table is "checked and stored". | Corrected. |
| Documents assumed what a newcomer lacks. | `docs/operating.md` ran `kinmul` without putting it on the path. | Corrected. |
| A script had wrapped long lines in mid-clause. | ten SQL statements in `ledger/` | Mended. |

Little was dead or doubled: three packages that nothing imports, several ways to count a cluster's workers, one route that looked
the same thing up twice, and a list of keyword arguments.

## The code that starts, connects and stores did not shrink

The target is 4,000 lines, [counted as before](owning-less.md). There were 5,414 before the reading and **5,424 after it**. About 15 lines could be
deleted, and plainer comments added more than that. `vulture` finds nothing unused there, and there are no copies worth merging.
The earlier conclusion stands: only giving up a feature reaches the target. The replicated ledger takes about 830 lines and the bundled
store about 700, and both would have to go.

## What was left

- Some words must still be learnt. In `worker/turns.py`, a "place" is a unit of memory;
  elsewhere it is a position in a group, or in the queue. The coordinator's `aside`, `tenants` and `last_words` are of the same kind.
- The client's modules import each other in two circles: `export`, `table`, `sparse` and `zarr_store`; and `kinship` and `pairs`.
- Four places run tasks a few at a time and cancel the rest after a failure, each in its own few lines.
- `connect(patience=)` remains beside `timeout=`, since users' scripts have it.
- `kinmul doctor` does not count `worker.tile_bytes` when it checks a machine's free disk.
- `--help` shows `<bool>` after options that take no value. That is how Typer draws them.
