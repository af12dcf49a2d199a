# Making the store survive a power cut, and what a write costs

**Problem.** SeaweedFS confirms a write that is only in the page cache. Its own `-fsync` rule covers a volume's data, but neither its
index nor the filer's names. The tests cut the power for real: the shutdown ioctl, without a log flush, on a loop-mounted
filesystem under eight writers.

| | confirmed objects lost |
| --- | --- |
| as it comes, ext4 | 103 of 103 |
| `chattr +S` on the data folder, ext4 and XFS, three cuts each | 0 of 300 or more |
| the same on ext4, twelve cuts of which eleven during a compaction | 0 of 1,975 |
| no attribute, ext4 mounted `-o sync` | 0 of 100 |

**Choice.** The attribute, on volumes and names alike. New files inherit it, the folder's owner may set it, and it holds whatever SeaweedFS
does inside, compaction included. The alternative was the `-fsync` rule, an index rebuilt at every start and the names in the ledger. That would
work on any filesystem, but it rereads all data at each start and ties every read to the ledger, so it was not built. Where the attribute
is not inherited and the mount is not synchronous, the node says that it is not durable.

**Cost**, from `benchmarks/store.py` and variations of it: objects of 4 MB, 16 at once, on a shared machine. Repeated runs of one setting gave
12 to 18 CPU-s/GB, so only large differences mean anything.

| CPU-s/GB of PUT | node | client |
| --- | --- | --- |
| as shipped (gateway 6.9, volume server 5.6, filer 0.5, master 0.2 in one run) | 12.1 to 13.8 | 0.5 to 0.7 |
| payload signed with SHA-256 | 13.4 | 1.2 |
| compressible genotypes without a content type, which we feared would be gzipped | 14.7 | 0.7 |
| not synchronous | 14.6 | 0.7 |
| `GOGC=400`; `GOGC=off` with a limit; `GOMAXPROCS=8` | 13.1; 13.0; 13.2 | 0.6 |
| three nodes, two copies | 25.6 | 0.9 |
| for scale: `write` and `fsync` to plain files | 0.9 to 2.1 | |

A GET costs the node 1.9 to 2.6 and the client 1.2 to 1.4. One durable PUT of 50 kB takes 7 ms (9 with two copies), one of 4 MB 57 ms (82). Being synchronous is
6 ms of that (9.7 against 3.7 in one run) and no CPU that we could see.

**What was gained is little.** Unsigned payloads halve the client's share. Every guess about the server was wrong: its cost is neither garbage
collection, gzip nor syncing. The gateway takes the MD5 of every byte twice, and hands the volume server one to check, at 1.8 CPU-s/GB each, with no setting
against it (a profile later showed three times, and we [went round it](writes-beside-the-gateway.md)). If writing tables limits a cluster, add store nodes or name a cheaper S3 in `external.store_endpoint`; nothing above `store/gateway.py` would change.
