# H9: One sick machine fails sound jobs and uploads

Status: fixed. Found by a reviewing model.

**How it showed.** One sick machine of three made sound jobs and uploads fail, in six ways. Its tasks raised while the others waited behind other jobs, or took long. It damaged what it read from the store, and called the chunk bad. It counted a missing call too many, so jobs were refused. A bit flipped in the length field of a tile that it had compressed, and every checker raised. An entry of its tile was off by the code's prime, and the audit found no culprit.

**Cause.** Errors were counted by worker and not by machine. One worker's answer settled a chunk. Blosc believed a tile's header. An audit tested replies only modulo the primes.

**Fix.** Errors fail a job only if they come from two machines and from more workers than the code can spare, and no other worker is at a task. A tile that makes checkers on two machines raise is made again elsewhere. A tile's header is compared with its size before it is expanded. An audit tests a reply that is the tile itself as integers too. Each chunk of an upload is counted again on another machine, usually by one of its homes, from the copy that it fetches anyway. A chunk is bad only if another machine finds it so. If the counts differ a third machine decides, and the worker that is outvoted is quarantined. If there is none, the upload cannot be completed, and says why. If no other machine answers within 10 s, the first answer stands as it used to, so that an upload still needs only one machine.

**Cost.** A second call and a second count for each chunk of an upload, which was not timed, and a second read of a bad chunk. A job whose code can spare many workers takes longer to fail for a bug that all have. The request to confirm a chunk has a new field, so the protocol's number has gone up.

**Test.** `tests/coordinator/test_second_opinions.py`, `tests/worker/test_one_machines_fault.py`, and the tests of tasks that raise in `tests/scheduling/test_half_alive.py`. `test_a_repeated_request_is_answered_from_memory_unless_it_went_badly` now counts the reads of its two halves apart, since a bad chunk is read twice.
