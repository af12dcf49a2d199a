# N54: After a restore, a worker that missed the change archives into the former store

Status: fixed. Found by a testing model.

**How it showed.** A cluster was rebuilt from its own configuration with a new store, while one worker's machine was paused. That worker rejoined with the settings that it had read at its start, and copied its tiles to the former store. The ledger called them archived. Once the cohort was deleted, 11 of 12 tables could not be read.

**Cause.** A coordinator took a worker's word that a tile or a chunk was stored.

**Fix.** It now reads the first byte of each from its own store. If that is not there, the worker has failed, and another holder, another worker or the coordinator itself stores the object.

**Cost.** One more small request for each tile and each chunk. The worker is named only in the coordinator's log, and it cannot read what was uploaded since.

**Test.** `test_a_tile_that_a_worker_puts_into_the_former_store_is_not_archived` in `tests/backup/test_claims.py`, whose stand-in for the workers now really stores, and its like for a chunk in `tests/coordinator/test_confirming_under_load.py`.
