# A wide code's decoders need time to connect

**The problem.** On separate machines with TLS and steady faults, three jobs with the named code 16 x 16 of 300 finished no stripe in up to ten minutes, while jobs with the default code went on.
Our 300-worker test has no TLS, and had never shown it.

**What we found.** One machine with 330 workers and TLS showed much the same without any fault. A decoder fetches a piece from each of 256 workers, and so makes 256 TLS handshakes. The scheduler allowed it
well under a second. It then gave the tile to another decoder, whose handshakes took CPU from all the others. Peers began to look silent, their replies were dropped, and the decoding started again.

**The change.** A textbook code's decoder is allowed 20 ms more for each reply that it needs, both before it counts as late and before it gives up on a peer. The last wave has two decoders for each tile anyway.
For 5,000² x 9,000, which is 25 tiles and needs 50 decoders, on 32 cores, one run each:

| | first job: seconds | decoding tasks | second job: seconds | decoding tasks |
| --- | --- | --- | --- | --- |
| before | 49 | 670 | 16 | 291 |
| after | 23 | 192 | 4 | 50 |

The times were taken by asking every 4 s before and every 2 s after.

**What is left.** The first job still repeats work. Up to 38 workers counted as down during it, probably because their handshakes kept them from answering. A bound on the connections that a worker
opens at once should help, but frozen peers must not be able to fill it. We have not shown that this was the whole cause on the separate machines, and the run there has not been repeated.
