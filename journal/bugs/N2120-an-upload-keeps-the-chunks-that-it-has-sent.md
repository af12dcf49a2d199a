# N2120: An upload keeps the chunks that it has sent

Status: fixed. Found by a testing model.

**How it showed.** `kinmul upload` of a 1.1 GB file peaked at 1.5 GB of memory, and each chunk was written into fresh pages. No entry was wrong.

**Cause.** httpx keeps a request and its response in a reference cycle, and the request held the chunk. Only the garbage collector freed it, and the command
runs that seldom, to start sooner. The fewer Python objects an upload made, the more chunks it kept.

**Fix.** The sender empties the request's list of bodies when the exchange has ended. The same file now peaks at 560 MB.

**Test.** `test_a_chunk_that_was_sent_is_freed_without_the_garbage_collector` in `tests/client/test_sending.py`.
