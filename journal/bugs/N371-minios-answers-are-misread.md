# N371: On MinIO uploads stay off, its quota is an outage, and a denial is a full store

Status: fixed. Found by a reviewing model.

**How it showed.** MinIO lets a signed upload copy another object, so kinmul switched uploads off, and MinIO rejected the policy that the message named. At its quota, kinmul said that the store did not answer. When any S3 denied an upload by its policy, the researcher was told to delete cohorts.

**Cause.** Only SeaweedFS and Ceph had been tried. Three places each had their own list of the errors that mean "full", and the client's had `AccessDenied`, which is how SeaweedFS says it.

**Fix.** `net/s3_errors.py` has the one list, with MinIO's codes, and the causes of other errors. A denial is refused as `unauthorized`. `deploy/minio-user-policy.json` denies the copy, and the message names MinIO.

**Cost.** On MinIO kinmul needs a user of its own, since no policy binds the root user.

**Test.** `tests/buckets/test_minio.py`, on a real MinIO, and `tests/buckets/test_refusals.py`.
