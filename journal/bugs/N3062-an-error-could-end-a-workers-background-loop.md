# N3062: An error could silently end one of a worker's background loops

Status: fixed. Found by a testing model.

**How it showed.** By reading only. No input is known that raises such an error.

**Cause.** A worker started five loops that nobody awaited, and one of them erases its cache. A link set its next timer last, and the archiver gave a
stream back only after three kinds of error.

**Fix.** The worker's loops and the archiver's run under `loops.keep_doing`, which logs an error and goes on. The link sets its timer first, and the
archiver gives the stream back after any error.

**Test.** `tests/test_loops.py`.
