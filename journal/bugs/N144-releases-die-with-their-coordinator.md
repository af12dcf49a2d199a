# N144: Archived tiles stay on their holders if the coordinator that archived them dies

Status: fixed. Found while N77 was fixed.

**How it showed.** By reading the fix of [N77](N77-archived-tiles-stay-on-a-silent-holder.md). It was not played on a cluster. Such tiles stayed until their job ended, and the job may need their room to end.

**Cause.** Only the coordinator that recorded a tile as archived told its holders, and it kept that in its memory.

**Fix.** Every ten seconds, a job's owner asks the ledger which of the tiles that it has committed are in the store, and tells their holders too (`coordinator/owned.py`). It is the same release, which is safe however late it comes.

**Cost.** One call for each running job every ten seconds, and a second release for most tiles. A tile that was committed before a takeover, and whose release is lost after it, still stays until the job ends or changes owners again.

**Test.** `test_an_owner_releases_the_tiles_that_another_coordinator_has_archived` in `tests/ledger/test_archive.py`. It tests code that the fix brought. It passed 10 runs of 10 on a busy machine, none of them on two pinned cores.
