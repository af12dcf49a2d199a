# N1120: An upload is confirmed on one machine's count of its calls

Status: fixed. Found by a reviewing model.

**How it showed.** With the other machines down, a worker that counted one missing call too many had its count stored. The cohort then showed a missing call for good, and its jobs were refused for it (P18).
The same happened if the second machine took 10 s for one chunk, and from then on 0.5 s.

**Cause.** [H9](H9-one-sick-machine-fails-sound-jobs-and-uploads.md) kept that way out, so that an upload needed only one machine. A gateway had the same fault: it let a worker of its own machine count again whenever the others had left the list.

**Fix.** A count is stored only if two machines give it. One machine's word can still have a chunk sent again, since that stores nothing. A gateway takes its own machine's count only if the pool has never had another.

**Test.** `test_a_lone_machines_count_is_not_stored_while_the_other_is_down` in `tests/coordinator/test_second_opinions.py`, and `test_the_gateways_own_machine_counts_again…` in `tests/gateway/test_intake.py`.

**Cost.** With one machine left of several, an upload may wait as jobs do, and ends with that reason. It can be resumed.
