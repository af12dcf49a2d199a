# N1841: `doctor` can print "Event loop is closed"

Status: fixed, with the cause inferred. Found by a testing model.

**How it showed.** Once, beside [N1840](N1840-a-listed-standby-makes-a-copy.md), `doctor` printed a traceback with these words. The traceback itself was not kept.

**Wrong guesses.** That the state of being a copy causes it: 253 runs of `doctor` in that state printed nothing. That the search among several hosts leaves
tasks behind: 579 short loops against a primary and a standby left none.

**Cause.** obstore answers from threads of its own. If a request is cancelled, as the slower of two tries is, and the loop closes at that instant, the thread's call
raises and obstore prints it. Six threads that cancel a request and close their loops printed it 8 times in 8 s, with Python switching threads every 10 µs.
`doctor` runs several such loops at once.

**Fix.** `doctor`, `accept-loss` and the nodes' own comparisons run on `store/short_loop.py`, which drops an answer that comes after the end. The same stress then printed nothing.

**Test.** `test_an_answer_of_the_store_that_comes_after_a_check_has_ended_is_dropped` in `tests/integrity/test_worker_witnesses.py`.
