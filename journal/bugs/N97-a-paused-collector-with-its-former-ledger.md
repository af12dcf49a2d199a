# N97: A paused collector deletes restored cohorts if its former ledger still runs

Status: fixed. Found by a testing model.

**How it showed.** As in N59, but the new ledger had another address and the former one ran on. 32 of 40 restored cohorts were deleted.

**Cause.** The second fix of N59 asked only the ledger when its permit had lapsed. And the permit went by a clock that stands still while a machine is suspended.

**Fix.** A lapsed permit asks the bucket again, and then the ledger. The store may take its time, but if the coordinator stood still for 5 s while it waited, the answer does not count, since it may have lain in a socket.
The permit lapses as soon as either the monotonic clock or the wall clock says so. A virtual machine that is paused with both of its clocks cannot know that it was; new secrets for the new cluster shut that out.

**Cost.** Two more listings for every 5 s of deleting.

**Test.** `test_a_collector_that_was_stopped_does_not_delete_on_the_word_of_its_former_ledger` in `tests/backup/test_claims.py`, for each of the three ways.
It failed without the fix, and has passed twice. The testing model's case, played once, kept all 40 cohorts.
