# N2020: No cohort can be deleted from a full store while too few witnesses are up

Status: fixed. Found by a testing model.

**How it showed.** It was read, and then shown on a MinIO bucket at its quota, with one of two workers dead. Deleting a cohort failed with "neither the store nor enough workers can witness it; repeat it when the store is up and has room". The cohort stayed, so the store never had room. The store of `kinmul up` keeps room for marks, so it is affected only if another program fills its disk.

**Cause.** A change that nobody can witness gets a 503, but it takes effect. So a deletion makes room, the store takes a mark, and the repeated request is confirmed. But the client first asks for a key with `POST /v1/keys`, and that counted as a change too. So the deletion was never sent, and nor was a revocation. [The stricter rule](../one-old-witness.md) made this much more likely, since one dead worker of two or three is now enough. By the code, a clean stop had the same effect with every worker up: it dismisses the witnesses, and new ones count only after a mark.

**Fix.** A key still waits for a mark or for the witnesses, but it is handed out if neither can be had, as a read is answered. The ledger may then go back unnoticed to before that key. So keys are now numbered by the ledger's clock, and the next key is still later than the lost one.

A lost key could still undo a change that had none, which was [N2908](N2908-a-lost-key-undoes-a-change-without-a-key.md).

**What we did not choose.** Confirming a deletion without witnesses would let an old ledger bring the cohort back unnoticed. Sending the deletion without a key would undo [N57](N57-a-request-given-up-undoes-later-ones.md).

**Test.** `test_a_cohort_can_be_deleted_from_a_full_bucket_though_no_change_can_be_witnessed` in `tests/buckets/test_minio.py`, and `test_a_key_that_the_ledger_has_lost_is_older_than_the_next` in `tests/ledger/test_overtaken.py`.
