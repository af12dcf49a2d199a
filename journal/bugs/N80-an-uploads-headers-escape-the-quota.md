# N80: An upload's headers escape the quota

Status: fixed. Found while S8 was fixed.

**How it showed.** Under a quota of 1 MB, a user staged 40 chunks of 4 kB, each with a `Content-Disposition` of 900 kB. The single store's `names.sqlite` and its log grew by 40 MB.

**Cause.** A signed URL fixes only the body's length. SeaweedFS takes about a megabyte of unsigned headers. Of 43 that were tried, it kept five with the object's name: `Content-Type`, `Content-Disposition`, `Content-Encoding`, `Content-Language` and `Cache-Control`.

**Fix.** The front that [N17](N17-anonymous-connections-are-unbounded.md) put before the gateway refuses a PUT whose head is over 4 kB (`ops/seaweed/front.py`). Signing the headers was tried first. A signature can fix a header or forbid it, but the client sends `Content-Type` and `curl -T` does not, so one of them would have been refused.

**Cost.** Up to 4 kB a chunk still count against nobody, which is as much as the smallest whole chunk. Ceph relies on its gateways' own limit of 16 kB. The test of S8 now sends its long header past the front, so that it still shows what a worker does with such a chunk on an operator's own SeaweedFS.

**Test.** `test_an_uploads_headers_are_not_stored_at_any_length` in `tests/store/test_single.py`, which failed without the fix. It was not given its ten repeated runs.
