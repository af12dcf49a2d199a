# N1083: A view that is made while its parent is being named is deleted with its grandparent

Status: fixed. Found by a reviewing model.

**How it showed.** The lead was that `change_cohort` may name a view without copying it. That ended with [N790](N790-refused-requests-end-a-share.md), and the model of `tests/growing` finds no such name. But reading it showed another gap, which the test then confirmed. Filter a view while it is being copied, and delete the upload: the new view goes too, although its parent lives (P66).

**Cause.** The fix of [N801](N801-a-view-goes-with-its-grandparent.md) listed the view's own views once, before a copying that may take minutes.

**Fix.** The ledger keeps the rule, under the user's lock. A view is not cut loose while another reads past it, and none is completed that would read past a copy. Whichever comes second looks again.

**Test.** `tests/ledger/test_lineages.py`, `test_no_view_reads_past_a_parent_that_is_copied_meanwhile`, and `tests/coordinator/test_copying_views.py`.
