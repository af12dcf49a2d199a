# Ceph RGW as the store

The store is now any S3, and Ceph RGW is the one that an institute is most likely to have. Two questions were open: whether kinmul keeps its
promises on it, and whether `--replicated` should start Ceph or SeaweedFS's own cluster.

`tests/ceph/rig.py` runs Debian 12's Ceph 16.2 on loopback: three monitors, a manager, three OSDs on sparse files with three copies of
everything, and two RGWs behind TLS. It is ready in 10 s, and then holds 0.7 GB of memory, of which the manager has 0.3. All figures come from ten
cores of one machine whose load was 40 to 110, so the times are upper bounds. `python -m tests.ceph.measure` prints them.

## What it costs

| | Ceph's default heartbeats | grace of 3 s |
| --- | --- | --- |
| a job (4,000² x 20,000) on a healthy store | 0.5 to 0.7 s | 0.4 to 0.7 s |
| with a monitor frozen | 0.3 to 0.6 s | 0.3 to 0.6 s |
| with an RGW frozen | 1.8 s | 1.3 s |
| with the other RGW frozen straight afterwards | 5.3 s | 6.1 s |
| with an OSD frozen | 24 to 26 s | 7.9 to 8.7 s |
| CPU-s for a GB of 4 MB objects, with TLS; RGW + OSDs | 7.0 + 6.5 | 7.0 + 5.8 |
| an emptied OSD made again and refilled (1 GB, 5,250 objects) | 12 s | 12 to 19 s |

A second endpoint hides a frozen RGW but not a frozen OSD, since both endpoints wait for the same disks. The second freeze of an RGW costs
more than the first: in a later run under more load, 2.8 to 3.5 s after a rest of 25 s, and 6.6 to 8.3 s without. The likely reason is that the retry policy
still avoids the endpoint that has just thawed, and has spent its hedges. That was not confirmed.

An emptied OSD does not come back by itself. It has to be destroyed in the monitors and prepared again, and then refills. After all three
had been emptied in turn, every object was intact. An emptied monitor needs only `--mkfs` with the list of monitors.

## The history test

`tests/ceph/test_history.py` kills and freezes an OSD, a monitor and an RGW, and gives an OSD and a monitor an empty disk and an old one. The three roles
are struck at the same time, and at the end all nine daemons are killed at once.

| run | faults | jobs | reads compared | longest with no job done | promises broken |
| --- | --- | --- | --- | --- | --- |
| as in CI, 103 s | 12 | 319 | 687 | 16 s, when all of Ceph was killed; otherwise 8 s | none |
| three rounds, with every role of a replicated kinmul struck too, 351 s | 106 | 788 | 1,710 | 21 s, when all of Ceph was killed; otherwise 12 s | none |

Not tried: a power cut that drops unsynced writes, a partition, separate machines, erasure-coded pools, and any newer Ceph.

## What it found in kinmul

- **A signed upload could copy anybody's object.** RGW obeys `x-amz-copy-source` and `x-amz-acl` although the signature covers neither. With one
  upload URL we copied another cohort's chunk, and with one we made an upload readable without any credential. Keys under `staging/` follow from a cohort's id alone.
- **An expired URL was reported as a full store.** RGW answers only `AccessDenied`. The client now has any refused URL signed once more.
- **An uploader could make the store look broken.** An encryption key of their own, or a `Cache-Control` that is not UTF-8, made every read of the staged
  chunk fail, and the worker retried until its deadline. Such a chunk now counts as a bad upload.
- **A faulty writer could replace a sound object**, on any S3. It read a bad object, a sound writer mended that, and it then wrote its own bytes over the
  sound ones. Three writers at once did this to 7 of 20 keys. Bytes that fail their digest are now written only where there is nothing.

Three ways to stop the copying were considered:

| way | verdict |
| --- | --- |
| sign a header that makes a copy fail | Not tried. Every client, in any language, would have to send it. |
| kinmul sets a bucket policy itself | Not tried. It needs one more right, and would replace the operator's own policy. |
| the operator sets the policy, and kinmul tries the copy | Chosen. It needs no knowledge of Ceph, and also catches any other S3 that copies. |

A warning alone would leave promise 7 broken until somebody read it, so a coordinator signs no upload until it has seen the copy fail. It does not look again
afterwards; if the policy is removed later, only the periodic durability warning and `doctor` say so. The policy does not stop a copy of a *range*. RGW fails that
only because the signed length is not zero, so kinmul never signs an empty upload.

## Wrong guesses

- The first policy denied `s3:x-amz-acl` like `*`, and so refused every write: RGW matches an absent header as empty text. It now says `?*`.
- We expected full disks to be refused. RGW leaves writes and deletions unanswered until there is room. Only a quota gives `no-room`.
- Small reads took 46 ms, and writes 55. That was Nagle's algorithm and not the disks: with `tcp_nodelay=1` they take 5 and 20.
- The first history test ran out of time, because Ceph took the files for spinning disks and slept 0.1 s after each object that it recovered.

## The choice

**Replaced:** [`--replicated` now starts Ceph](ceph-as-the-replicated-store.md), since SeaweedFS's cluster did not keep the data.

Ceph is the tested reference for an operator's S3, and `--replicated` does not start it. Ceph needs system packages, where SeaweedFS comes with `pip install`,
and kinmul would have to take over the replacing of OSDs, which is the kind of code that it has just shed. SeaweedFS's own cluster keeps the data too.
[docs/s3.md](../docs/s3.md) has the settings.
