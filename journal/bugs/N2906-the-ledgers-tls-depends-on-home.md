# N2906: A coordinator never serves if it may not enter its home folder

Status: fixed. Found by a testing model.

**How it showed.** Under supervisord, HOME stays root's. libpq then failed with "could not open certificate file".

**Cause.** libpq looks for a client certificate and a revocation list in the home folder, though kinmul uses neither.

**Fix.** Both are set to a path that cannot exist, for kinmul's own connections and for the standbys and PostgreSQL's tools. `sslcertmode=disable` would need libpq 16, and Debian 12's tools have 15.

**Test.** `test_a_ledger_with_tls_and_its_callers_take_nothing_from_the_home_folder` in `tests/ops/test_ledger_access.py`.
