# N1085: A refused naming, sharing, upload or submission is carried out later

Status: fixed. Found by a testing model.

**How it showed.** One coordinator paused with a request to name a view, and the other refused it for the quota. The user made room, the first went on, and the name then gave another cohort's table (P39, P40). A refused share opened a cohort likewise (P9), and a refused upload held the quota for a day (P41). Behind a proxy that sent requests twice, refused jobs ran, and deletions that were done said `not-found`.

**Cause.** These refusals left no trace, so a copy of the request was judged afresh. Only the client withdrew a submission, and only if it knew of a copy.

**Fix.** Before the service refuses such a request, it voids all its copies: a share's key is overtaken, a change's revision is noted, an upload's key is spent, and a submission's attempt is withdrawn. If a copy was quicker, it answers as that one did. A caller who still waits asks again. A share or a new member that the ledger refuses voids its key too, since a copy would have reported a success. The second copy of a deletion finds the first in the audit log. An upload for which room has just come free is tried again, where it was told that the store was full.

Withdrawing in the client would have missed proxies and other clients. Raising the revision at once would have made the refusal a visible change.

**Cost.** One small row for each such refusal. A copy that is paused just before it charges for a view can still turn that into a copy, without naming or sharing it.

**Test.** `tests/client/test_views.py`, `test_a_copy_of_a_refused_request_changes_nothing_once_there_is_room`, and `tests/ledger/test_lineages.py`, `test_both_copies_of_a_deletion_say_that_it_was_done`.
