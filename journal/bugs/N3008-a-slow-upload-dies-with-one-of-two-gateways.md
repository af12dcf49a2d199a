# N3008: A slow upload dies with one of two gateways

Status: fixed. Found by a testing model.

**How it showed.** An upload ran steadily at 2.5 Mbit/s. When one of two gateways was killed, it ended at once with "no gateway took chunk 3 in 78 s".

**Cause.** The time of failure was counted from the beginning of the attempt that failed, so its progress counted too.

**Fix.** The time counts from the first failure, and without the time spent sending. A chunk is given up only once every gateway has failed it. Up to 2 s of each attempt always count, so a body that always fails at its end is still given up.

**Test.** `test_the_time_for_which_a_chunk_was_being_sent_is_no_failure` in `tests/client/test_sending.py`.
