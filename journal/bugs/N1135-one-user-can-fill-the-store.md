# N1135: Unless the operator sets a quota, one user can fill the store

Status: fixed. Found by a reviewing model.

**How it showed.** Other users' uploads were then refused as `no-room`, and their jobs waited (P36). Nothing was lost.

**Cause.** `policy.quota_bytes` is off by default. A large job had to leave a tenth free, but uploads and small jobs could take all of that.

**Fix.** Whoever holds over half of the store, and over 64 MiB, leaves its last twentieth to the other researchers. Her uploads into it are refused, and her jobs do not start while less is free. Both say why.
The rule is off while the service has no other user but administrators. [The options](../the-last-twentieth.md) have a page.

**Cost.** Such a user has 5% less room. The claim reads each user's total only while under a twentieth is free.

**What it leaves.** Her jobs that start together, or answers that are already growing, can take a part of that twentieth. Two users can still fill the store, and only a quota gives each a share.

**Test.** `tests/ledger/test_last_room.py`. On real nodes with a store of 200 MB, one user was stopped after 23 cohorts and 31 small jobs, and another then uploaded and multiplied.
