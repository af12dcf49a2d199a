# N3100: Copies to another rack that come late are never released, and fill that rack's room for tiles

Status: fixed. Found by a testing model.

**How it showed.** On two racks, with no fault and `worker.tile_bytes` smaller than the result, the workers of one rack filled up with files that nobody released. The job slowed to a third. Nothing was lost or wrong. No release had this bug.

**Cause.** An owner [waits only briefly for a copy](../checks-and-copies.md). A worker without room waits up to 5 s for some, and then writes the copy anyway. It was not among the segment's holders, so nobody told it when that was archived. Its later copies were then late too.

**Fix.** A worker that lacks room is not asked. The owner lets a late call end, remembers that worker, and releases its copy once the segment is archived.
Releasing it at once would be unsafe, since an equal segment or a later copy may count on the same file. If the owner dies, the copies that it had under way stay until the table is archived.

**Test.** `test_a_late_copy_is_released_...` and `test_no_worker_is_asked_...` in `tests/coordinator/test_second_racks.py`. The run that showed it has not been repeated.
