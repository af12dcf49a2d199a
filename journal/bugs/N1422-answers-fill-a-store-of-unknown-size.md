# N1422: Jobs with a minimum that together fill an S3 of unknown size all wait

Status: fixed. Found by a reviewing model.

**How it showed.** On a real ledger, two answers outgrew their budgets while the store refused tiles. Both waited until something was deleted, although either might fit alone (P61).

**Cause.** A job took other jobs' room only if it was then sure to fit, and without `policy.store_bytes` nobody knows.

**Fix.** After a day the oldest of them goes on, and the younger ones give their room back and start again. A job restarts only younger ones, so no two take each other's room for ever.

**Test.** `test_of_two_answers_that_fill_a_store_of_unknown_size_the_older_goes_on` in `tests/ledger/test_growing_answers.py`, and the last test of `tests/budgets/test_simulated.py`.
With the fix undone both failed, since no job went on.

**Cost.** If the guess is wrong, the younger jobs compute their tiles twice. That is why it waits for a day.
