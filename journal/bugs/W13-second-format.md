# W13: A second `kinmul grm` in another format leaves the first matrix under the new IDs

Status: fixed. Found by a reviewing model.

**How it showed.** After `kinmul grm` of the cases, `--sparse` or `--format gemma` of the controls with the same prefix left the cases' `.grm.bin`
beside the controls' `.grm.id`.

**Cause.** All formats share `.grm.id` and `.grm.json`, and nothing looked for the other formats' files.

**Fix.** A prefix that has a matrix in another format is refused, unless its genotypes' hash, sample IDs and method are the same. The command checks
before it submits the job, and `save` checks before the download and again when it is its turn to rename. If the same matrix is saved in a further
format, `.grm.json` keeps the sparse file's cutoff and the earlier files' provenance.

**Cost.** The refusal comes after the upload, since it needs the hash. `.grm.json` may have the new key `other_formats`.

**Test.** `tests/cli/test_result_files.py` tries other genotypes, other IDs and another method, and saves one matrix in all three formats.
