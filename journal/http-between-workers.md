# Workers talk to each other over HTTP

This replaces [our own protocol](lanes.md). The last commit that has it is 3228589, in `src/kinmul/engine/lanes.py`.
Large bodies are now fetched [by another client](cheap-bytes-between-workers.md).

**The problem.** Input chunks and pieces of replies went over 260 lines of our own framing, challenge and multiplexing, with a magic
byte string for "failed". Nobody else maintained or had attacked that code, and no ordinary tool could speak it.

**Choice.** aiohttp at both ends. `net/http.py` has the transport, and `worker/peers.py` the routes and their status codes. Trials before
this change had put gRPC at about twice aiohttp's CPU, and Ray's actor calls at three to ten times. We did not repeat them.

## What it costs

CPU in ms for one piece, both ends together, on one core over loopback, eight requests at a time. Medians of three alternating runs
of `benchmarks/peers.py` and its equivalent on the old code, with the allocator keeping freed memory as a worker's does. The new figures include the [retry policy](one-retry-policy.md).

| | 100 B | 64 KB | 1 MB | 4 MB |
| --- | --- | --- | --- | --- |
| own protocol | 0.034 | 0.052 | 0.42 | 2.0 |
| HTTP | 0.144 | 0.18 | 0.88 | 3.3 |
| own protocol, TLS | 0.051 | 0.097 | 1.21 | 6.0 |
| HTTP, TLS | 0.172 | 0.25 | 1.80 | 6.5 |

**What the old protocol did better.** It cost 0.11 ms less for each request, and 0.3 to 0.4 ms less for each megabyte without TLS, since it read straight
into the final buffer. It carried any number of requests on one connection, and cancelling one cost nothing. HTTP/1.1 needs a connection
for each request in flight, and cancelling a request closes it, so with TLS the next one pays for a handshake.

## Details that mattered

- **A thawed server works through what piled up.** aiohttp cancels a handler whose client has gone, but it reads the request before it
  reads the end of the connection, and our handlers are done by then. Of 200 abandoned requests it served all 200, and 16 with TLS, where
  only the connections that were open before the freeze can carry one. The server now asks the kernel whether the connection is still
  established, and serves none of them.
- **A bearer token would have been a step back.** The old challenge never sent the key. Without TLS, whoever listens on a dead worker's port
  would be handed a token. So each request carries an HMAC of its method and path. Such an impostor can still repeat the one request that it
  received. With TLS, both ends need a certificate of the pool as well.
- **Few copies.** A piece's tag and checksum travel in a header, so the server writes the bytes that it holds, a megabyte at a time.
  The old code first copied each piece into a msgpack message. The client joins the parts once.
- **Bounds.** A worker has at most 512 requests out, 16 of them to one peer, and answers 503 beyond 512 at once. A reader that
  takes nothing for 30 s loses its connection. Idle connections close after two minutes.

With 300 workers on twelve cores, the 256-of-300 test passed with 44 and with 45 frozen. After both jobs the median worker had 487 open
files, and the busiest 1,146. A worker raises its own limit to the hard limit as it starts.
