# N1664: Two store nodes that were stopped in turn may wait for the third

Status: fixed. Found by a testing model.

**How it showed.** `test_two_serve_again_...` in `tests/store/test_two_of_three.py` failed once, on a busy machine. It had stopped A, B and C in turn, and started A and B. A said that it lacked the ledger's last mark, and both waited for C. Nothing is lost, and `start-anyway` or an empty third node ends the wait.

**Cause.** B and C served for two seconds without A, and made a mark, as they must when a node is away. So A's disk really was behind. Such a node may join only if its seal shows that this disk is its newest. A seal has one keeper, whichever of the two A heard last, and that was C. A node that crashes just before the others has no seal, and always waits.

**What was weighed.**

- Let B's mark suffice. B may have got that mark before it had caught up on older objects, which an old copy of A would then make it forget.
- Let either peer vouch for a seal. It could be spent at one and shown again to the other ([the design](../when-a-store-node-may-join.md#only-another-node-can-vouch-for-a-disk)).
- Make no mark after an orderly stop. An idle store's old copies would pass again.

**Fix.** The first of those, with its gap closed. A node notes the last epoch in which it saw every placement group active. B's mark suffices if that note is from after B last came up. Then no seal is needed, so the two also go on if A had crashed. See [the design](../a-store-without-one-node.md).

**Tests.** The last in `tests/store/test_every_order.py`, `tests/store/test_every_cut.py`, and on real nodes `test_so_do_two_of_which_one_had_left_...` in `tests/store/test_two_of_three.py`.
