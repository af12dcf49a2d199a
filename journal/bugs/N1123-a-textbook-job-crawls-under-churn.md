# N1123: A textbook job comes to a standstill while workers come and go

Status: fixed. Found by a reviewing model.

**How it showed.** In the simulator, with workers that each live for eight products, a job of 52 s had 23 of its 100 stripes after 200 s, and got ever slower (P74).

**Cause.** Each lost worker costs a reply of every open stripe. Newcomers opened further stripes, 48 after 130 s. So a stripe's four replies seldom existed at once.

**Fix.** No stripe is opened while a lost reply waits for a thread. The job now ends in under five times its usual time. See [the trials](../the-textbook-code-under-churn.md).

**The stalls of 16 x 16 of 300,** for 23 and 26 minutes in an earlier design, cannot be replayed. They fit this cause too, since they ended only when the faults did. That code now runs through the simulator's faults in every test run, beside the test with 45 frozen workers.

**Test.** The last of `tests/scheduling/test_churn.py`, and `test_every_promise_holds_for_the_textbook_code_on_three_hundred_workers` in `tests/scheduling/test_simulated.py`.

**Cost.** Under milder churn the simulated job takes 4 to 12% longer. Without faults nothing changes.
