# H8: Counting a very wide cohort cuts the coordinator off

Status: fixed. Found by a reviewing model.

**How it showed.** Counting a cohort of over 4,194,304 markers cuts the coordinator off from all workers, again and again.

**Cause.** A worker's answer has 16 bytes a marker, and the connection between a driver and a coordinator is closed at a message of 64 MiB.

**Fix.** A count is asked for in ranges of 1,048,576 markers, with at most 256 MiB of answers under way (`coordinator/deriving.py`). Any call or answer that
is still too large fails by itself, and the connection stays (`engine/messages.py`). A worker also gets the time to read what it counts or filters: 512
rows of such a cohort are a gigabyte, and every call was cut off after 12 s.

**Cost.** Workers read a cohort once for each range, so up to eight times. It was not timed. The protocol's number is now 12.

**Test.** `tests/api/test_costly_requests.py::test_a_cohort_whose_counts_exceed_the_largest_message_is_counted`,
`test_a_message_that_would_close_the_connection_fails_only_its_own_call` in `tests/engine/test_driver.py`, and
`test_a_worker_is_given_the_time_to_read_what_it_counts` in `tests/coordinator/test_agreeing.py`. Each failed without the fix.
The tests that start no node passed 10 runs of 10. The first passed 2 repeated runs of 2 on a busy machine, which is short of the ten that are due, and none was on two pinned cores.
