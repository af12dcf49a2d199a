# N2011: `--allow-absent-chunks` is not recorded

Status: fixed. Found by a testing model.

**How it showed.** The option reads the chunks that a VCF Zarr folder lacks as 0/0 calls. Neither the provenance nor the methods paragraph said that it was given.

**Cause.** It was treated like the other `--allow` options, which change no genotype.

**Fix.** Reading a Zarr folder with the option records a step, which has its sentence. Cohorts that were stored earlier do not have it.

**Test.** `tests/coordinator/test_methods.py`.
