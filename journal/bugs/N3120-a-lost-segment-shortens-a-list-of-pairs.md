# N3120: After damage was accepted, the page and the HTTP API give a shorter list of pairs

Status: fixed. Found by a model that looked for the kin of N2921.

**How it showed.** One row of `segments` was taken from a done kinship job, as by a lost block that an operator has accepted. `/pairs` then counted 988 of its 1,500 duplicates, without an error. `/text` and `/summary` read the same rows.

**Cause.** The client counts a result's tiles, and so refused it. A coordinator that lists a result itself took whichever segments the ledger had.

**Fix.** It counts the tiles too. That replaces its test for a job that has just been deleted.

**Cost.** One more query for each such request.

**Test.** `test_no_list_of_pairs_is_served_without_a_lost_segment` in `tests/api/test_lost_rows.py`.
