# N1084: Deleted genotypes can stay for good in a kept SeaweedFS folder, or in another cluster's bucket

Status: fixed. Found by a reviewing model.

**How it showed.** The manual and the journal admitted five places that erasing did not reach (K48, P48). The tests below showed the first two.

**A kept `data/seaweedfs`.** If one object was damaged, all old files stayed, and with them whatever users deleted later. The node now overwrites every record but those of objects that the store lacks. Bytes without a name or with a bad CRC stay until nothing is lacking, which `doctor` demands: nobody can tell whose they are, and they may be the last copy. Test: `tests/folder/test_conversion.py`, `test_old_files_in_doubt_keep_only_what_the_store_lacks`.

**A bucket to which a stopped worker archived** (the cost of [N14](N14-stray-ledger-confirms-data.md)). A worker that stops copies its tiles unasked, also to a restored copy's bucket, whose ledger does not know them. A ledger's marker now names its cluster, and a worker copies nothing unasked to a bucket that only other clusters have marked. That costs each stop a listing and a read. Erasing all that the ledger does not know would have been simpler, but is just what loses data after an old disk. Test: `tests/backup/test_claims.py`, `test_a_worker_that_stops_archives_only_to_its_own_clusters_bucket`.

**A frozen RGW's late writes.** The bundled Ceph lists them ([N3](N3-a-frozen-gateway-leaves-unlisted-objects.md), `tests/store/test_frozen_gateway.py`), now after a freeze of up to ten years. So does a bucket that an earlier version made ([N1383](N1383-an-earlier-bucket-forgets-writes-after-a-week.md)). An operator's own Ceph omits them from every listing, and S3 has no other way to find an object whose write was never confirmed. So kinmul has no fix there, and s3.md has the operator's.

**A lost Ray node's cache, and a killed worker's folder.** Any worker that starts on that machine erases them, under whatever name (`tests/engine/test_own_ray.py`, `tests/ops/test_resizing.py`, `tests/api/test_erasure.py`). If no process of ours ever runs there again, nothing can remove a file, so no fix is possible. Keeping nothing on those disks is none either, since a done result must outlive a power cut. Encrypting each cohort under a key of its own would make the bytes useless ([the options](../erasing-from-ceph.md)), and is a new format.
