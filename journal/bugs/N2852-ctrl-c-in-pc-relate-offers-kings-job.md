# N2852: After Ctrl-C, PC-Relate tells the user to fetch KING's job

Status: fixed. Found by a testing model.

**How it showed.** Ctrl-C in the first stage printed `kinmul fetch J`. That wrote KING's kinships in the same columns.

**Cause.** Every job that a command follows gave the advice that suits the last one.

**Fix.** Both earlier stages say that PC-Relate was not submitted, and that the same command goes on from the finished stages. No other command follows a job that is not its result.

**Test.** `test_ctrl_c_in_an_earlier_stage_offers_no_job_to_fetch` in `tests/pc_relate/test_job.py`.
