# N2911: After damage was accepted, a lost row's key leads to somebody else's row

Status: fixed. Found by a testing model.

**How it showed.** With the first fix of [N2901](N2901-a-suspicion-is-final.md), which was never released, a block of `users` was blank and the operator accepted that. Bob's old token then logged in as a new user. With a block of `cohorts`, the command itself failed each time.

**Cause.** The indexes still led into the blank block, and PostgreSQL put new rows there. Two replicas could also go on with different lost blocks.

**Fix.** `accept-loss` rebuilds all indexes while the service still refuses everything. A replica whose damage was accepted copies the primary, unless it is elected. A block that fails its checksum is blanked, since PostgreSQL would neither index nor copy it.

**Test.** `test_an_accepted_blocks_keys_lead_to_no_new_row_and_it_is_guarded_again` in `tests/ops/test_second_looks.py`, and the operator's test in `tests/ops/postgres_ha/test_set_aside.py`.
