# R1172: A restored quarantine can keep jobs waiting, and `up` on a new port calls its ledger a copy

Status: fixed. Found by a testing model.

**How it showed.** On a restored cluster of one machine, jobs waited for a second. And after another program had taken the ledger's port, `up` refused every request until `accept-loss`.

**Cause.** N1162 lists the old cluster's quarantined workers as members, and every member's machine counted as one of the pool's. N1161 knew the ledger by its address alone, though `up` may choose another port.

**Fix.** A quarantined worker's machine counts only if it has registered with this cluster. A ledger on loopback is also known by its folder.

**Test.** `test_a_quarantined_workers_machine_is_awaited_only_if_this_pool_has_had_it` in `tests/coordinator/test_owned.py`, and `test_ups_ledger_is_a_copy_only_in_another_folder_on_another_port` in `tests/backup/test_accepting.py`.
