# N367: A bucket with versions keeps every deleted genotype

Status: fixed. Found by a reviewing model.

**How it showed.** kinmul used an operator's bucket with versioning, reported cohorts and users as erased, and `doctor` found nothing (P48).

**Cause.** There a deletion only hides an object. Nothing asked, and only the page on Ceph warned of it.

**Fix.** `store/versions.py` asks the bucket. Since our key may lack that right, it also looks for a version's ID on a write and for a marker on a deletion. Suspended versioning counts too, since the old versions stay. Such a bucket takes no upload and no restore, and `kinmul user erase` is refused. Each refusal, `doctor` and the service's warnings give the remedy: move to a bucket that never had versions, and delete this one.

**Not chosen.** Deleting every version would need two more rights, and still fail under object lock, MFA delete or replication, which are common reasons for versioning. Nor would it find what was deleted before.

**Cost.** Three small requests a minute from a coordinator that signs uploads. Versioning that is switched on later is noticed within that minute. A store that has it suspended, marks no deletions and denies `s3:GetBucketVersioning` cannot be told from a plain one, so the manual asks for that right.

**Test.** `tests/buckets/test_versions.py`.
