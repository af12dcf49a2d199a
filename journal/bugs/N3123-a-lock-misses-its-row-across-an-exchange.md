# N3123: A lock that waited for erasure's exchange of files finds no row

Status: fixed. Found by a testing model.

**How it showed.** With the coordinator's own `Ledger` on an unchanged ledger node, a job's lock found no row in 10 of 20 exchanges, without an error. A fenced owner's commit then stored a segment that was never archived.

**Cause.** The fix of [N3121](N3121-erasure-stops-all-calls.md), which no release has. Its trigger repeated an update in the twin as a deletion and an insertion.
A prepared statement takes its snapshot before it waits for the table. After the exchange, its version of the row had no successor, so it locked nothing. The design's argument had covered readers, and not lockers.

**Fix.** The trigger updates the twin's row. The tester's script then missed none of 31,649 locks in 20 exchanges.

**Test.** `test_a_lock_that_waited_for_the_exchange_finds_its_row` in `tests/ledger/test_repacking.py`.
