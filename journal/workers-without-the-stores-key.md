# Workers without the store's key

**The problem.** Each of 600 shared workers held the bucket's one key, and could delete every cohort ([N1202](bugs/N1202-a-worker-holds-the-stores-key.md)).
A worker does only two things with the store. It reads chunks and tiles, and it creates them. [docs/security.md](../docs/security.md#what-a-workers-machine-holds)
says what a captured worker can still do. This entry says why the design is as it is.

## How a worker gets at an object

| option | verdict |
| --- | --- |
| A second key with a narrower policy | Only the operator can make one on their own S3, and every store spells policies differently. "Create but do not replace" is no permission in S3. |
| The coordinator puts URLs into each request | Five kinds of message would carry them. A task that falls back on the store may need any chunk of two cohorts, and a URL would age while its task waits. |
| All of a worker's bytes pass through a gateway | The least code, and safe on any store. But every archived byte and every cold read would cross a gateway's link, and a worker could not leave without one. |
| A signed POST policy for the prefix of a job | One signature would cover all tiles, but a POST cannot be told not to replace an object. |
| **The worker asks a gateway for a URL, at every attempt** | Chosen. No message changes, no URL has time to run out, and only the gateway's clock and the store's must agree. It costs a round trip. |

Only the last was built, so the others have no timings. The gateway signs, and not the coordinator, since it has several processes and runs no job.
`SignedStore` replaces three requests of `Store`: read, read a range and write. All that is above them is shared, such as hedging and telling rot from an outage.
We hoped to keep obstore for those three too. Its HTTP store takes one URL for each client, which would be a TLS handshake for each object.

## What is signed

- **A read** of any object under `cohorts/` or `tables/` whose whole name the worker gives. The name holds 80 random bits and a digest, and nothing is listed.
  We do not check that a task of this very worker needs the object. All workers share one identity, and through Ray each can read what the others were told.
- **A write** of one name and one length, with `If-None-Match: *` under the signature. The ledger must have the table or cohort, and no tombstone for it. Without that check, a worker
  could write under a made-up prefix, which nothing would ever erase.

`If-None-Match` is not enough. RGW obeys an `x-amz-copy-source` that no signature covers, and the bundled store's policy has forbidden that since uploads went straight to the
store. An operator's bucket may have no such policy. So the URL also demands `x-amz-metadata-directive: NO-COPY`. A plain write ignores that header, and a copy is refused for its invalid value.
On RGW 16 without the policy, the gateway's test fails without that header and passes with it. MinIO of January 2025 passes either way.

We cannot know what other stores do. So a gateway tries both ways of replacing an object on an operator's store, once a minute while it is in use. If either works, it signs no write, and workers send it
their bytes. The same goes for SeaweedFS, whose folders need a listing after a write. AWS has not been tried.

## Where features meet

- **A rotten object** must be replaced, which no worker may do. It sends the bytes to a gateway, which tests them against the key's digest and calls the usual `put`. That leaves a sound object alone.
  The same road removes garbage that a captured worker has put under a name before its true bytes came.
- **The write probe** overwrote one byte. A worker now tries to create that object, and takes "it exists" for success.
- **A worker that leaves while no gateway runs.** It asks for a permit as soon as it has written a segment, beside its work, and saves that in a file. It renews the permit at half of its life,
  which is a day or that of the temporary keys. The saved one is used only if no gateway answers within a second, so a deletion takes effect within seconds.
  A segment that was written in the last moment before all gateways died has no permit. It stays on the worker's disk, and is computed again if the worker never returns.
  Waiting for the permit before reporting a tile would close that gap, but a frozen gateway would then hold up jobs.
- **Segments without a permit** took all six streams of a leaving node in the first version, and kept the others from being archived. We found that by reading the code. Those with a permit now go first.
- **Another cluster's bucket at the same address.** A worker used to list the ledgers' markers before it archived unasked. It now reads the marker of its own ledger, by a permit.
- **A store without the cluster's TLS** derives its certificate from its key, so a worker could no longer verify it. The permit carries the authority. The gateway's plain port also
  accepts the pool's TLS, so that nobody who takes over that port can hand out URLs of their own.
- **Changing the key.** The bundled Ceph made its user once, so a new key in the file would have locked the cluster out and left the old key valid. Its leading node now sets the key.

## Measured

The main job has not been timed against the commit before. Its way from upload to download asks for no URL while the workers have its inputs, but each new segment costs a request for its permit.

A cluster of 5be2bace was upgraded node by node, once, by a script that is not in the suite. Jobs were exact and archived at each stage: a new worker under the old coordinator, old workers under a new
coordinator, and new workers with empty caches and the old store. Then the store's key, the pool's key and Ray's token were changed, and the earlier result was read again.

## The price

It added about 540 lines, against an estimate of 100. The estimate counted the signing, and not a second HTTP client, the saved permits, the test of an operator's store or the change of Ceph's key.
Workers now need a gateway to reach the store, and so their file must list a coordinator or gateway that still exists.
