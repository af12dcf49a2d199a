# N193: `init` with another `--out` overwrites a live cluster's pool file and authority

Status: fixed. Found by a testing model.

**How it showed.** `kinmul init --out cluster.new` beside `cluster.toml` exited with 0, and replaced `cluster.pool.toml` and `cluster.ca.pem` with those of an unrelated cluster.

**Cause.** Their names replace the suffix of `--out`, and only `--out` itself was checked.

**Fix.** `init` writes nothing if any of the three files exists.

**Cost.** Whoever starts over must delete those two as well.

**Test.** `test_another_name_with_the_same_stem_overwrites_neither_the_pools_file_nor_the_authority` in `tests/ops/test_machines.py`, which failed without the fix. The testing model's case now replaces nothing.
