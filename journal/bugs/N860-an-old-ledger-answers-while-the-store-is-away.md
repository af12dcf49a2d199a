# N860: An old ledger answers while the store is away

Status: fixed. Found by a testing model.

**How it showed.** The machine with the only ledger and coordinator came back on an old disk while the store was down. After 20 s a revoked token worked, and a name gave the table of the genotypes that it had had before. On the right disk that job was gone.

**Cause.** A coordinator that had itself restarted vouched for the ledger by its folder, which had gone back with the ledger's.

**Fix.** Only a process that has outlived the ledger's restart vouches. One of several may have been paused while another confirmed a change, so it vouches only for the replicated ledger. All others wait for the store, or for [the word of workers](../workers-as-witnesses.md#they-vouched-too).

**Test.** `test_what_a_coordinator_has_on_its_disk_raises_no_alarm_about_a_sound_ledger` and `test_a_new_ledger_is_not_used_while_the_store_is_away`, in `tests/backup/test_marks.py`. Their predecessors demanded the faulty behaviour.

**Cost.** After a power cut nothing is answered until the store is up. That took at most 20 s before. With several coordinators, the same holds when a single or external ledger restarts while the store is away.

**Tightened** by [N1160](N1160-an-old-ledger-answers-while-its-witnesses-are-away.md): workers no longer vouch.
