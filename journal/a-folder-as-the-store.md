# A folder as the single store

**The problem.** From two bed files to a 16,000² table, SeaweedFS took 41 CPU seconds, where the kernel took 32 and the same bytes over loopback 1.3. It also took 1,500 lines to
supervise, most of them because an object's name, its index entry and its bytes lay in three files, which a crash or one flipped bit could part.

**The choice.** One file for each object, written as a draft, synced and renamed, behind the part of S3 that kinmul uses. The filesystem keeps name and bytes together, and deleting
is erasing. So there is no compaction, no ballast, no search for nameless bytes, and no second copy of the names' state. Nodes do not open the folder themselves, even on a shared filesystem:
that would have been a second store client, without signed URLs, and with every worker's account able to read everything. The store is 1,200 lines, and the conversion 430.

## Decisions

- **Checksums in the file.** Readers check BLAKE3, but `curl` on a signed URL does not, and a range cannot be held against a key's digest. A sidecar file would need a second sync, and
  extended attributes are lost by many shared filesystems and copies. So an XXH3 of every 256 KiB follows the bytes.
- **No MD5.** S3's ETag costs 1.6 s/GB at each end, which is more than all else in a write. The store answers with an XXH3 (0.014 s/GB from the cache), which the client knows.
- **A visible name may not be durable yet**, and `Store.put` sends nothing if it can read the object. A lock held until the sync does not outlive a killed writer, and a second hard link needs
  hard links. A mode bit does both. The first version set the bit on *unsynced* names. On bindfs two tests then failed, since that drops the bit at creation. It now marks the synced ones.
- **One lock for all names**, in shared memory. NFS has no rename that refuses to replace, and all servers are on one machine. No sync happens under it.
- **aiohttp in four processes** that share the port. A protocol of our own could receive straight into the buffer that is written, and save perhaps three copies of a write. It was not built.
- **The conversion reads SeaweedFS's files itself.** Running it once more would have kept the dependency and most of its supervision, and it calls sound objects missing if an index has rotted.
  Records are found by walking the volumes, and believed by their key, cookie, size and CRC. Waiting for room for a whole second copy would have shut out every store that is over half full.

## What it costs

`python -m benchmarks.store_floor`, with eight callers, on ext4 in a virtual machine of 32 cores. All runs shared it with other work, at a load of 14 to 25, and each is a single run.
CPU milliseconds of the store for one request:

| | PUT 4 kB | GET 4 kB | PUT 4 MB | GET 4 MB | PUT 128 MB | GET 128 MB |
| --- | --- | --- | --- | --- | --- | --- |
| SeaweedFS and its front, at 9484253 | 5.3 | 1.77 | 54.3 | 15.8 | 1,793 | 3,445 |
| the folder, with all disk work in threads | 2.7 | 0.81 | 12.9 | 5.2 | 224 | 140 |
| and malloc keeps its memory | 3.5 | 0.87 | 8.7 | 5.0 | 195 | 105 |
| and cached reads stay on the event loop | 3.8 | 0.29 | 8.0 | 2.5 | 174 | 65 |
| and a write takes the lock once, not twice | 2.3 | 0.30 | 8.6 | 2.4 | 164 | 65 |
| the floor: no HTTP, signature or checksum | 0.97 | 0.045 | 3.8 | 1.3 | 62 | 51 |

Neither of the first two changes was meant for a small PUT, so its 2.7 to 3.8 shows the noise, and the third's gain is barely beyond it. A hop to a thread was expected to cost 50 µs, and cost 500.
`openat2` with `RESOLVE_CACHED` and `preadv2` with `RWF_NOWAIT` tell when none is needed. Keeping the day's signing key and a quicker parser of dates took a signature's check from 39 µs to 28.

With all of that, in turn with SeaweedFS, at a load of about 65:

| | PUT 4 kB | GET 4 kB | PUT 4 MB | GET 4 MB | PUT 128 MB | GET 128 MB |
| --- | --- | --- | --- | --- | --- | --- |
| SeaweedFS | 6.0 | 2.1 | 53 | 15.6 | 1,596 | 3,184 |
| the folder, before and after it | 2.6, 2.9 | 0.30, 0.33 | 7.9, 8.1 | 2.3, 2.3 | 183, 160 | 55, 55 |
| the floor, in the last run | 0.58 | 0.030 | 3.8 | 0.93 | 67 | 38 |

So a byte costs 1.5 to 2.7 times its floor. A request is still far from its own: five times for a write, and ten for a read. Going further would take a native server.

## Not tested

No NFS or Lustre was at hand. The tests of the folder and of the single store were run once on bindfs, a FUSE filesystem.
