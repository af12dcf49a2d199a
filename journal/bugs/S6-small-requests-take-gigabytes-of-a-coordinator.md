# S6: Small requests take gigabytes of a coordinator

Status: fixed. Found by a reviewing model.

**How it showed.** 96 requests of 2 kB take 3 GB of a coordinator, and one request for one pair 1.7 GB.

**Cause.** A request to count or derive expanded its list of samples, and only then waited for its user's turn. The list of closest pairs was limited by its tiles'
compressed size, and expanded them all at once.

**Fix.** Such requests wait for their turn as they were sent (`coordinator/http/gate.py`). The closest pairs are kept while one tile after another is expanded, and it is
their expanded size that sends the work to another process (`coordinator/http/sparse.py`). Three relatives took 8 bytes for every sample of a very tall cohort: a count of
all samples and a count's checksum now go in parts, and a relationship matrix of over 16,777,216 samples is refused before it is counted.

**Cost.** A user's third request to count or derive waits also while the answer to an earlier one is being sent.

**Test.** In `tests/api/test_costly_requests.py`: `test_choices_are_expanded_only_in_their_turn`, `test_the_closest_of_many_pairs_are_found_in_the_memory_of_a_few`
and `test_the_checksum_of_two_distant_samples_takes_little_memory`. Each failed without the fix.
They passed 10 runs of 10.
