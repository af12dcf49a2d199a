# A deleted key is never used again, and late writes go in a bounded time

**The problem.** A request that timed out can take effect minutes later. Against stock SeaweedFS and Ceph alike, a DELETE was repeated, its key was
written again, and 10 to 30 of 60 objects then vanished. Late PUTs brought deleted objects back. So we followed every way in which kinmul deletes a key or writes one.

## Where a key could come back

Only the collector deletes data, and only whole prefixes that have a tombstone. A prefix has a random ID of 80 bits. Keys end in a hash, but no prefix comes from one.

| the same data is | before | |
| --- | --- | --- |
| uploaded or derived again, with the same name or key | safe | the key only finds a live row, and the deletion clears it; chunks that the user has already are copied to the new prefix |
| submitted again with the same key, or recomputed | safe | a new job has a new ID, and failed and cancelled jobs never resume |
| reused | safe | reuse locks a live job of the table, and a table gets its tombstone only when none is left |
| repaired | safe | a repair writes the same key, but nothing under a live table is ever deleted; a rotten tile is overwritten |
| deleted just before a failover of the ledger | safe | a tombstone is made without waiting for a standby, but handed to the collector only after one has it |
| a probe, or the marker of a SeaweedFS folder | safe | those that are deleted have random names |
| **restored into the same bucket** | **lost** | see below |
| **named by a late copy of a ledger call** | **the ID came back** | the coordinator drew a cohort's ID, and a repeat of the call made the forgotten row anew. PostgreSQL now draws it. A job's ID is checked against the tombstones |
| **sent to an upload that is complete** | **written, never read** | URLs were still signed for its deleted staging keys, outside any quota, and derived chunks were staged again. Neither happens now |

One kind of write to a deleted key remains, and nobody can prevent it: that of a frozen worker, a slow attempt or a URL that was signed earlier. Nothing reads those.

## Restoring

The guide allowed a restore into a bucket that had survived. We backed up a cohort and a table, deleted them with the DELETEs held back, restored into that bucket
and let the DELETEs go: **3 of 3 restored objects were gone.** The options were weighed, not built.

- **New keys for what is restored.** Users' IDs must stay, so keys would need a generation beside the ID. Most requests to workers, the workers' tile files and
  the routes between peers name a cohort or a job, and all would have to carry it. Whatever was stored after the snapshot would stay in the bucket for ever, unknown to any ledger.
- **A generation that processes read from the bucket.** A restore runs beside live workers. One that had cached the old generation would archive tiles where nobody looks.
- **Tombstones in the bucket,** so that a restore refuses only if it would write a deleted key. A full store refuses that write, and could then never delete.
- **Wait before restoring.** Nothing bounds how late a request is.
- **Refuse a bucket that another ledger has used.** Chosen. A ledger writes the marker `ledgers/TIME_OF_ITS_MAKING` before it signs its first upload or restores anything,
  so the marker is there before any DELETE, and deleting never needs a write. A bucket with data and no marker is an earlier version's, and is refused too.
  This also enforces what the guide could only ask: never to restore into a live cluster's bucket. The price is a second bucket and a full copy. New keys would need that copy too.

It does not help if somebody empties the bucket by hand, marker and all, or puts the only ledger back on an old disk. Such a ledger takes deleted tables for live ones, and repairs them under their old keys.

## How long a late write stays

The tombstones' scans do reach `staging/`, `cohorts/` and `tables/`. But their intervals double, so a write that is a month late could stay for a month, whatever `policy.erase_within_s` said.

| option | requests a day, with a million tombstones and a million objects | |
| --- | --- | --- |
| cap the interval at a quarter of `erase_within_s` | 4,000,000, and more every year | a coordinator scans at most 100 a second |
| list the bucket as often, and look its prefixes up among the tombstones | 4,000 for each coordinator | chosen, beside the doubling scans, which catch the usual case in seconds |

With 5,000 objects under 1,000 prefixes, three times on a busy machine:

| seconds | listing all of it | 1,000 scans of an empty prefix, in turn |
| --- | --- | --- |
| Ceph | 0.2 to 0.3 | 6.1 to 9.1 |
| one SeaweedFS | 3.6 to 10.1 | 10.7 to 11.9 |

We had expected the listing to be cheap on both. SeaweedFS opens every folder, so a million prefixes would take it one to three hours. That was not tried.
The listing has no state in the ledger: each coordinator makes its own, from its start on. It still deletes nothing without a tombstone.

## The tests

`tests/store/late_proxy.py` keeps the first DELETE or PUT of each key, hangs up, lets the repeat through, and sends the first one later. Each test was seen to fail: on the
earlier code where that was at fault, and otherwise with derived cohorts' IDs made from their keys, or with the repeated scans put off.
