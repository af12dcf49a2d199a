# N1204: A sound primary of the ledger is replaced if its supervisor gets no processor for 4 s

Status: settled by a test. Found by a reviewing model.

**How it showed.** Two tests failed on a crowded machine, and this was the inferred cause.

**Verdict.** It costs one failover, and no commit. The others cannot tell a supervisor that is starved from one that is dead, and a primary without one
is not watched for a sick disk or a cut link. A longer lease would only make every real failover longer.

**Test.** `test_a_primary_whose_supervisor_gets_no_processor_is_replaced_and_loses_nothing`.
