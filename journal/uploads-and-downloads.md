# Uploads are confirmed as they arrive, and downloads keep the link busy

**The problem.** Uploading was 40 to 70% of a job whose cohorts were new. Confirming began only after the last byte, two
cohorts went one after the other, and the same cohort was sent again for every command that named its file.

**Compressed chunks.** A signed URL fixes its body's length, which is now known only after compressing. So URLs are
signed for whichever chunks have become ready during the last call. The worker stores the uploader's own frame, once it
has expanded it within the chunk's exact size and compared the digest.

**Confirming early.** The client announces chunks that have arrived, and ignores the answers. Where should the results
be kept until the completion?

- *In the ledger:* a row for each chunk, and more to collect and to back up.
- *In signed receipts* that the client hands back. A backup has an unfinished upload's row but not its chunks, so a
  receipt could outlive what it vouches for.
- *In memory* (chosen). The completion asks about every chunk, as it always did. The coordinator remembers good answers,
  so do the workers, and what both have forgotten is confirmed again from staging.

**Nothing is sent twice.** The ledger records each cohort's first chunk, which finds an earlier cohort of the same user's
with one lookup. That covers the same data again, and a cohort with more samples at its end. Workers copy those chunks in
the store and confirm them like any others. Sharing the objects would save the copy, but would need counted references
in collection, quotas and backups. As it is, a deletion meanwhile only makes the client send the chunks after all. Workers
never take such a chunk from their caches, or a digest would open another user's data.

One cohort of 2,000 x 60,000, rare data, 30 MB packed; all bytes on the loopback of a cluster with one store node, medians:

| | before | after |
| --- | --- | --- |
| a new cohort | 241 MB | 181 MB, of which a ninth fills the second homes |
| the same again | 241 MB | 120 MB, with no chunk from the client |
| `kinmul.multiply` of two new cohorts | 974 MB | 611 MB |

The load average was over 130, so wall times are not reported. Confirming still reads each chunk back after writing it.

**Downloads.** I expected httpx to be the limit. It costs 1.0 to 1.8 CPU seconds for a gigabyte, and urllib3 1.4 to 1.8,
so it stays. But eight streams each idled for the store's delay before every tile, and all stopped while a batch of URLs
was signed. There are now 16, and the next batch is signed ahead. Against a stand-in that takes 50 ms for a tile and
150 ms to sign, three runs each gave 125 to 126 tiles a second before, and 270 to 276 after. A .zarr table's files are
also synced while the rest arrive. Against one real store node on a busy machine, no difference could be told from noise.

**Replaced chunks.** A user can confirm other contents under one chunk's number, and the former stay in the store until the upload or cohort is
deleted. Refusing that would break the resuming of a changed file, and deleting the former could race with a completion that names them. So where there is a quota or
the store's room is known, the ledger notes each chunk's digest, and charges every change as one more chunk and one more index.
