# N2955: A forecast tells a user that another has the same genotypes

Status: fixed. Found by a testing model.

**How it showed.** A job's `forecast_s` was the warm time if another user had lately run a job on the same calls, in a private cohort, and the cold time otherwise.

**Cause.** `Forecasts` remembered the digests of recent jobs' cohorts for all users together.

**Fix.** What a user is told rests only on that user's own recent jobs. The calibration still goes by everybody's, since the workers' caches are shared.

**Test.** `test_a_forecast_does_not_show_that_another_user_has_the_same_genotypes`.
