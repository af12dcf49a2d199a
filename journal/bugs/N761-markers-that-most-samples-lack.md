# N761: PC-Relate lists strangers of a minority ancestry if most samples lack many of their markers

Status: fixed. Found by simulation.

**How it showed.** Nine samples in ten lacked the same half of the markers. Fully typed strangers of a minority got kinships of up to 0.08, and 0.12 if only the minority lacked them.

**Cause.** The regression took a missing call for its marker's mean, so a marker's slopes shrank with its call rate, and left ancestry in the residuals.

**Fix.** The job measures how much of each component the uncalled samples have. Over 4.47%, it predicts each missing call from the components. `verify` applies the same rule, so it rejects an earlier result of such a cohort.
[Missing calls in PC-Relate's regression](../missing-calls-in-the-regression.md) has the options. No earlier regression over missing calls is reused.

**Cost.** With missing calls, two more steps, and up to 64 MiB and 64 bytes a marker on each leader. A cohort that needs the new fit takes about k² more columns for k components.

**Test.** `tests/pc_relate/test_missing_calls.py`.
