# R1425: A worker that is down now and then still gets a request about a chunk

Status: open. Found by a testing model.

**How it shows.** A listener at a killed worker's port heard a request under `/chunks` during 30 small jobs, in one run of about nine. That run was the first on its cluster. All jobs ended.
The 412 bytes of [N1137](N1137-tests-of-stalls-were-weakened.md) may be the same request.

**Cause.** Not known. It may be a repeated offer of an upload, or the one request that a worker makes when it first needs that chunk. Neither would pile up.

**Test.** None. That of commit 3d9cf5b8 forbade every such request, and was taken out since it fails only by chance. Its successor should count offers and fetches for each caller.
Until then no test sees what a new TLS connection to a paused worker asks for.
