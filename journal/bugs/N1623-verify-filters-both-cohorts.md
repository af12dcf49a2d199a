# N1623: `verify` refuses a right table of two cohorts if one of them was filtered by itself

Status: fixed. Found by a reviewing model.

**How it showed.** One cohort was uploaded with `--maf`, and then multiplied with another under `--align`. `verify --maf` said that the table was not made from these files.

**Cause.** It gave every filter to both cohorts together.

**Fix.** If that is refused, each cohort gets the filters that the provenance records for it alone. The hashes must still agree. `verify` takes one value for an option, so two cohorts with different values need files that are filtered already.

**Cost.** Such inputs are read twice.

**Test.** `test_verify_gives_a_filter_only_to_the_cohorts_that_had_it` and the next in `tests/pc_relate/test_job.py`.
