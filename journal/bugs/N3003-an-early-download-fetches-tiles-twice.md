# N3003: An early download fetches tiles twice, and hides why

Status: fixed. Found by a testing model.

**How it showed.** A table was fetched over a link of 8 MB/s while its job ran. The link carried 2.1 to 2.2 times the table, and the download took 48 s for 21.

**Cause.** Every 2 s the client renewed its share of the store's streams with an empty request, which a coordinator refused unless the job was done. The early download suppressed every error of kinmul's, dropped the bundles under way and asked for them again.

**Fix.** There are no renewals ([one download](../one-download.md)). An early fetch leaves only two things for later, an outage and tiles that the job no longer gives, and logs a warning for both. Any other error ends the command.

**Test.** `test_an_early_fetch_hides_no_error_that_will_not_pass` and `test_what_cannot_be_fetched_early_only_comes_later` in `tests/client/test_drafts.py`, whose service now also refuses an empty request.
