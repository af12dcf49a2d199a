# H10: A flaky sender gets sound workers quarantined

Status: fixed. Found by a reviewing model.

**How it showed.** A machine that now and then damaged what it sent got sound workers quarantined, and stayed.

**Cause.** A tile that failed its checksum failed its check. The auditor fetched it again, got it whole, and concluded that the checker had failed a tile which was right.

**Fix.** A checker says that the tile was damaged when it came, also if it does not match its digest, which the checksum does not cover. The audit still follows, and names a sender whose copy is damaged again. If the auditor gets the tile whole, it is made again and nobody is blamed for that once. The sender is quarantined when checkers on two machines have had that from it. A checker is if it has had it from three machines, or three times running and from two. If two machines differ over such a tile, it is made again too, and does not wait for a third.

**Cost.** A tile that was damaged on its way is computed again. A worker that damages all that it receives is caught after three tiles and not one. The counts against a sender are each job's own, so a sender that strikes rarely may stay, and cost only time.

**Test.** `test_a_machine_that_damages_some_replies_gets_no_sound_worker_quarantined` in `tests/scheduling/test_half_alive.py`, which `tests/test_safeguards.py` makes fail, and `tests/worker/test_one_machines_fault.py`. The drill `mishear` must still be caught.
