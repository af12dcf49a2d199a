# N1044: `verify` cannot check a list of `--unrelated`

Status: fixed. Found by a reviewing model.

**How it showed.** A list with two relatives, or one that was cut short, lay beside a `.kin0` that "is right".

**Cause.** Nothing told `verify` of the list.

**Fix.** It takes `--unrelated`, like the command that wrote it. See [What `verify` takes on trust](../what-verify-takes-on-trust.md).

**Test.** `test_verify_rechecks_an_unrelated_set` in `tests/pc_relate/test_job.py`.
