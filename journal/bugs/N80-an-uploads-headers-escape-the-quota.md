# N80: An upload's headers escape the quota

Status: open. Found while S8 was fixed.

**How it showed.** Under a quota of 1 MB, a user staged 40 chunks of 4 kB, each with a `Content-Disposition` of 900 kB. The single store's `names.sqlite` and its log grew by 40 MB.

**Cause.** A signed URL fixes only the body's length. SeaweedFS takes about a megabyte of unsigned headers, and keeps some of them with the object's name until the
upload ends. Ceph was not tried.

**Fix.** None has been tried. A signature cannot forbid headers that it does not list, so it would take a limit in front of the gateway, as
[N17](N17-anonymous-connections-are-unbounded.md) would, or a charge of a megabyte for each staged chunk, which would refuse small sound uploads.

**Test.** `tests/cases/headers_escape_the_quota.py`, which is expected to fail.

**For users.** A user who crafts uploads can fill the single store's disk beyond their quota. Revoke and erase that user, or put a proxy that limits headers before the store.
