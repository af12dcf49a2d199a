# N3: A gateway that was frozen for two minutes leaves objects in no listing

Status: fixed. Found by a testing model.

**How it showed.** A store node was frozen during uploads, and thawed 150 s later, when the cohorts had been deleted. It finished its writes. Those chunks were in no listing, so nothing ever deleted or erased them.

**Cause.** Ceph notes a write in the bucket's index, writes the object, and completes the note. A listing drops a note that is over 120 s old, and the completion is then refused.

**Fix.** The index keeps its notes for a week. We first tried the setting `rgw_pending_bucket_index_op_expiration`, which Ceph 16.2 does not have. So `ops/ceph/index.py` sets the index's own timeout when the bucket is made.

**Cost.** It rests on a call that is inside Ceph, and not part of S3. A write or deletion whose gateway died may be miscounted in the quota for a week. A freeze of over a week still shows the bug, and so does an operator's own Ceph that keeps the default.

**Test.** `tests/store/test_frozen_gateway.py`, which failed without the fix and with the setting alone.
