# N1461: After a crash, `up --ray` with fewer workers can wait for the former ones for ever

Status: fixed. Found by the suite.

**How it showed.** `test_fewer_workers_on_a_new_node_wait_for_the_former_ones_and_erase_what_those_left` failed with the fix of N1170. Before that, it passed only if enough of the new workers took a witness's name.

**Cause.** `up` looked for the witnesses' files in the machines' folders, one level above the workers'.

**Fix.** It looks in the workers' folders.

**Test.** `test_up_finds_the_files_of_workers_that_ran_on_an_operators_ray` in `tests/integrity/test_worker_witnesses.py`.
