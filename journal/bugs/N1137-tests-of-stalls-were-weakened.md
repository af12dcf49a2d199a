# N1137: Four tests of stalls and of spoilt chunks had been weakened

Status: fixed. Found by a reviewing model.

**A stalled worker's tiles** had lost their test. `test_a_stalled_workers_tiles_are_decoded_and_checked` in `tests/scheduling/test_policies.py` has the stalled worker again, without any timeout.
The old case also had no worker ever report a product. No real worker does that, and the owner now orders each decode, so that case runs with the shipped timeouts.

**The tests of parity** switch the workers' health off, or a job would avoid the frozen worker and decode nothing. `test_with_the_shipped_settings…` in `tests/coordinator/test_stragglers.py` now freezes each worker with nothing switched off.
The test of timely reports got a larger job, but its former job meets the same limit, with 1.02 against 1.04.

**The limit of 1.25 on one stall** holds under the simulator's rules for which it was set. Under its present rules, in which parity gives way to checks, a stall costs 1.36 to 1.44 times a job of under a second, and a second test bounds that.
Both run the shipped scheduler with its timeouts. No promise states either figure, and the difference is [N1424](N1424-a-stall-costs-a-short-job-over-a-quarter.md).

**The spoilt chunk's test** undoes the confirmation on arrival. The usual path has `test_a_chunk_that_rots_before_an_upload_is_resumed…` in `tests/api/test_submissions.py`, which undoes nothing, and
`test_a_chunk_that_is_spoilt_in_the_store_during_an_upload…` in `tests/client/test_failures.py`. Rot after a write was checked, within one run, has no possible fix at the completion: it may as well strike just after that has read the chunk. The scrub finds it.

**Two unexplained slownesses** were listed with these, and stay unexplained. A span of markers waits long, but those jobs end with right answers (`tests/worker/test_marker_spans.py`).
A store on many machines once took uploads at 55 MB/s for 100, and cannot be examined any more. Neither stood still.

**The test of what piles up for a paused worker** had merged its two bounds, and has both again. It has failed once in seven runs on a busy machine, each the first test on its cluster: one connection had 412 bytes waiting, which is neither a probe nor a handshake. That was [R1425](R1425-a-worker-that-is-down-gets-requests-for-chunks.md) or [N1640](N1640-an-abandoned-request-says-farewell.md).
