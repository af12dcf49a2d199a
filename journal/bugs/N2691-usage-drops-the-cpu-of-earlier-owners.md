# N2691: A job's CPU time starts again at zero when another coordinator takes it over

Status: fixed. Found by a testing model, by reading the code.

**How it showed.** Each owner counted the tasks that it had seen end, and wrote that count over the job's progress. So `status` and `kinmul usage` lacked all CPU time from before the last takeover.

**Fix.** A claim brings the seconds that the ledger has, and the owner adds its own. The seconds since the old owner's last report are still lost. A job of several steps is unchanged: its leaders keep the count.

**Test.** `tests/ledger/test_usage.py` and `tests/coordinator/test_owned.py`.
