# Writes go beside SeaweedFS's S3 gateway

*Replaced by [stock SeaweedFS](stock-seaweedfs.md).*

**Problem.** The largest job was bound by its store, and a PUT cost 13 to 18 CPU-seconds a gigabyte for each copy.
[Settings had not helped](store-durability-and-cost.md). Go's profiler, on objects of 4 MB, in CPU-s/GB:

| | gateway | volume server |
| --- | --- | --- |
| MD5 | 5.7 (three times) | 1.9 (to check the gateway's) |
| copies and sockets | 2.3 | 1.1 |
| the synchronous write | | 2.2 |
| CRC | | 0.5 |
| all | 8.7 | 6.8 |

No setting turns an MD5 off, and none protects anything here: readers check BLAKE3. But the volume server takes none unless it is given one.

**Options.** *A server of plain files* would cost least, but would be a whole store of our own. *The filer's HTTP port* has no way to
refuse a write by our rules. Neither was built. We wrote an **intake**: one more port that takes S3's `PutObject` with the same
signature, sends the body to the volume server, and records the name with the filer. Clients use obstore as before, reads and deletions
still go through the gateway, and an operator's own S3 sees no difference. The price is about 800 lines, three libraries, and knowing
four of SeaweedFS's gRPC calls and its file format, so its version must stay pinned.

**It took three versions.** All figures are from four cores of a machine that was busy with other work.

1. *A thread for each connection*, on the guess that copying between sockets needs no interpreter lock. At 4 MB it halved the cost. At 1 MB it took
   84 to 93 MB/s where the gateway had taken 129 to 158, and with TLS it was slower even at 4 MB (161 against 186), with cores idle. We
   had first measured only large objects without TLS. Every socket call hands the lock over, and TLS makes one for each 16 kB.
2. *An event loop* (aiohttp): 156 MB/s at 1 MB in one run, but one core is then the ceiling of a node of any size.
3. *Up to four such processes* on one port. They share a few counters in memory, and no lock.

`benchmarks/store.py`, one node, 16 at once, the gateway and version 3 in turn, three times each:

| object | CPU-s/GB before | after | MB/s before | after | one PUT alone, ms, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 4 MB | 16.0, 16.6, 17.2 | 8.7, 8.0, 7.6 | 223, 215, 207 | 362, 375, 409 | 61, 60, 70 | 38, 34, 30 |
| 4 MB with TLS | 14.8, 18.2, 16.5 | 9.1, 8.8, 8.6 | 235, 188, 173 | 333, 286, 288 | 64, 182, 92 | 44, 40, 44 |
| 1 MB | 19.0, 20.3, 18.7 | 12.2, 12.6, 11.6 | 141, 125, 157 | 206, 183, 159 | 23, 29, 21 | 17, 18, 17 |
| 200 kB | 36.2, 35.5, 32.5 | 34.4, 37.6, 37.5 | 67, 65, 80 | 73, 71, 62 | 15, 12, 11 | 16, 14, 12 |

Small objects gain nothing, and one PUT of 50 kB takes 12 ms instead of 9. Reads and the client cost what they did. The intake has since been made to
[read a body whole before it passes it on](a-busy-store.md), and one more run at 4 MB then gave 7.4 CPU-s/GB and 431 MB/s. We did not time a whole job before and after.

**What else it bought.**

- *Capacity.* It had been a permission, withdrawn a tenth of a second after the fact, and over 100 MB got past it. The intake counts bytes when it admits
  them: of a hundred writes of 2 MiB at once into 20 MiB, at most eleven are taken. Refusing on the count alone was wrong: it refused a little early, and a
  node that was not full by its own measure took writes again after a restart. So a write waits for the next measurement.
- *Upload URLs sign their length.* obstore cannot, so `store/signatures.py` does. SeaweedFS's gateway enforces it too, which is how we test it as an operator's S3.
- [Labels on the bytes](bytes-without-a-name.md), which made erasing after a crash safe.
