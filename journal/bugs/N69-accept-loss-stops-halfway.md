# N69: `kinmul accept-loss` stops halfway after two emptied ledger disks

Status: fixed. Found by a testing model.

**How it showed.** By reading. The command went on to compare ledger and store as soon as there was a primary, which confirms nothing until a standby has copied it. It would fail, and had to be run again.
On a machine that does not reach etcd it failed at once, even if the loss was the store's.

**Cause.** The fix of [L12](L12-a-stale-standby-is-promoted-after-two-ledger-disks-are-lost.md), whose tests have no store.

**Fix.** It waits up to ten minutes for a confirmed commit, and without etcd it goes on to the comparison.

**Cost.** None.

**Test.** `revive_and_accept_the_loss` in `tests/ops/ledgers.py` requires a second copy when the command ends, and `test_promotion.py` runs it without etcd.
