# N46: One flipped bit in a coordinator gives a filtered cohort with another person's genotypes

Status: fixed. Found by a testing model.

**How it showed.** One bit was flipped in a coordinator's list of the samples that a filter had chosen. The new cohort had one person's genotypes under another's ID, and its A·Aᵀ had 197 wrong entries.

**Cause.** Two machines agreed on each chunk, but one coordinator told both what to take, and the client took the digests on trust. [W9](W9-weights-on-one-coordinators-word.md) had closed that gap only for counts.

**Fix.** Workers also agree on a receipt, which is a hash of the parent's digest, the chunk's number, its samples, its markers, those of them that are swapped, and the new chunk's digest (`protocol/receipts.py`). The client computes it from its own choice before it completes the upload. If the two differ, it deletes the upload and raises `Corrupt`.

**Cost.** A worker's answer to `Derive` is longer, which is part of protocol 11. `POST /v1/uploads/{id}/derive` takes `?receipts=true`, and answers as before without it, so a program that calls it directly has this protection only if it asks. A worker hashes the list of markers once for each chunk; that was not timed. The client refuses to filter a stored cohort on an earlier service.

**Test.** `coordinator/test_receipts.py` plays seven faults of the coordinator against the real client, route and workers' code.
