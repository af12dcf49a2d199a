# N1842: A witness counts before its disk has the number, and the workers of one machine count as several

Status: fixed. Found by a reviewing model.

**How it showed.** It was read, while [N1662](N1662-a-witness-goes-back-with-the-ledger.md) was fixed. Both let an old ledger answer without a change that had no mark.

- A worker answered from memory and wrote afterwards. One whose disk took no writes counted as a witness, and knew nothing after its next start.
- On a pool of two machines, three witnesses of one machine confirmed a change. One old disk took all three back.

**Fix.** A worker answers once it has synced the number. A change needs half of the witnesses even without those of any one machine.

**Test.** `test_a_worker_counts_only_once_the_number_is_on_its_disk` in `tests/integrity/test_worker_witnesses.py`, and the layouts with shared machines in `test_quorums.py`.
