# W10: A stranger's shared cohort stands in for a file, and forges rows

Status: fixed. Found by a reviewing model.

**How it showed.** A cohort that a stranger had shared as `york.bed` was used where that file was absent, and got the command refused where it was
present. Line breaks in its IDs put rows of the stranger's choice into a `.kin0` file, and escape sequences in its report reached the terminal.

**Cause.** Any name could resolve to a shared cohort, and labels were stored and written as they came.

**Fix.** The ledger resolves a name that ends like a genotype file, or has a `*`, only among the user's own cohorts. The service refuses control
characters in sample IDs and marker labels. The client refuses to write such IDs of a cohort that was stored earlier, and blanks control characters in
its messages.

**Cost.** A colleague's cohort with such a name must be given by its ID. A bare word, such as `york`, still means a shared cohort, and is refused as
ambiguous beside `york.bed`. Every label is searched once on upload, which was not timed.

**Test.** Two tests in `tests/cli/test_meant_inputs.py`, on another user's names and on forged labels.

`test_a_job_is_reported_and_its_table_comes_with_labels_and_provenance` had a NUL in its sample IDs. It now requires that to be refused, and goes on with other awkward characters.
