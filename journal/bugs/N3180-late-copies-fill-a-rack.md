# N3180: Copies to another rack that come late are never released, and fill that rack's room for tiles

Status: fixed. Found by a testing model.

**How it showed.** On two racks, with no fault and `worker.tile_bytes` smaller than the result, the workers of one rack filled up with files that nobody released. The job slowed to a third. Nothing was lost or wrong.

**Cause.** An owner [waits only briefly for a copy](../checks-and-copies.md), and a call cannot be taken back. A worker without room waits up to 5 s for some, and then writes the copy anyway. It was not among the segment's holders, so nobody told it when that was archived. Its later copies were then late too.
A paused worker, an owner that died before its commit, and an archiver that could not record its copy left the same.

**Fix.** A worker that lacks room is not asked for a copy. If it has copies, it reports them as it does [an earlier epoch's tiles](H6-old-tiles-fill-the-workers-room-after-a-takeover.md), and the job's owner tells it which to keep: those that the ledger lists for it, and those that wait for their commit.
[The journal](../checks-and-copies.md#copies-that-nobody-counts-on) has the options, and why no copy goes that the ledger counts on.

**Cost.** While a worker has copies and lacks room, their job's owner asks the ledger once a second. Stray copies may take up to half of a worker's room before that.

**Test.** `tests/ledger/test_stray_copies.py`, six of whose eight cases fail without the fix. The other two show when nothing may be dropped. Also `test_no_worker_is_asked_...` in `tests/coordinator/test_second_racks.py`.
