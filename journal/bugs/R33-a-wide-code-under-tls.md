# R33: With TLS, a 16 x 16 job can take minutes if all its spares are frozen and many workers share a core

Status: open. Found by the suite, while all traffic between workers used TLS.

**How it showed.** Two jobs of 11 s took some 560 s together, on 300 workers and 32 cores. The tables were right.

**Cause.** The decoders' handshakes keep sound workers from answering. [The design](../tls-between-all-nodes.md) has four attempts that failed.
So a cluster without `--tls` still sends its pieces in the clear.

**What is left to try.** Keep a decoding alive while one of its sources is briefly down, and repeat it on a worker that has its connections.

**Test.** `tests/open_bugs/test_handshakes.py` shows one link of the chain, and is expected to fail. The storm itself takes the whole machine for ten minutes:
`test_three_hundred_workers.py` with `tls=True` should show it.
