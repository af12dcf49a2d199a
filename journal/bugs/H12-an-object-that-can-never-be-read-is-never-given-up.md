# H12: An object that can never be read is never given up

Status: fixed. Found by a reviewing model.

**How it showed.** On an operator's S3, one object always answered 500. A table with such a tile stayed unreadable, and a job on such a cohort stayed `running`. On the bundled Ceph, a job waited likewise for an object whose three copies were rotten ([N9](N9-a-rotten-object-blocks-gateways.md)).

**Cause.** Only the single bundled store's errors were ever held against an object (`store/client.py`). Any other store was expected to repair it.

**Fix.** An object that could not be read for a whole deadline gets a last try, of a third as long, over new connections. It is `Corrupt` if that fails too, while a write and 128 lookups succeed before and after. The lookups reach nearly every placement group, so an outage of a part of Ceph is still waited out. They need only the index of an S3 that keeps one apart. A tile that answers 500 is then computed again, and a job on such a cohort fails with the reason. Nothing is deleted.

**Cost.** An S3 that fails at a few objects for over a minute, and serves all others, now fails the jobs that need them, and a backup lists them as lost. Ceph holds the writes of an unfound object too, so a tile there cannot be replaced. Its reads, and backups that lack it, end as `Unavailable` until the operator gives it up, as before.

**Test.** `store/test_giving_up.py`, with a stand-in for an operator's S3 and with the bundled Ceph.
