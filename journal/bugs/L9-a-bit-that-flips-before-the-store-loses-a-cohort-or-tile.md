# L9: A bit that flips before the store loses a cohort or tile

Status: open. Found by the review.

**How it showed.** One bit that flips between hashing and storing loses a confirmed cohort or tile. A cohort's index is stored unchecked.

**Cause.** `store/client.py`, `coordinator/confirming.py`, `ops/backup/transfer.py`.

**Fix.** None has been tried yet. The review suggests this: Check the digest after the store's MD5, or let a second machine read it back.

**Test.** `tests/cases/bit_flip_before_the_store.py`, which is expected to fail.

**For users.** A confirmed cohort or table is later reported as corrupt, after a fault in a machine's memory. Use ECC memory, and keep your genotype files.
