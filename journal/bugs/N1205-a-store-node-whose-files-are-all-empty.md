# N1205: A store node whose files are all empty never heals, and a power cut then stops the store

Status: fixed. Found by a testing model, with the fault that 79ea3094 had taken out of the harness.

**How it showed.** The node ended at each start. After a power cut, the others waited for its OSD for five minutes, until the run was ended.

**Cause.** With `store.capacity_bytes` set, an empty block file looked like a raised capacity. Growing it failed before the node had examined its files.

**Fix.** It examines them then too. An unreadable note of a number counts as none.

**Test.** `test_so_does_one_whose_files_are_all_empty`. The harness has the fault `damaged` again, as in `disk_and_power/store/damaged`.
