# N1664: Two store nodes that were stopped in turn may wait for the third

Status: open. Found by a testing model.

**How it showed.** `test_two_serve_again_...` in `tests/store/test_two_of_three.py` failed once, on a busy machine. It had stopped A, B and C in turn, and started A and B. A said that it lacked the ledger's last mark, and both waited for C. Nothing is lost, and `start-anyway` or an empty third node ends the wait.

**Cause.** B and C served for two seconds without A, and made a mark, as they must when a node is away. So A's disk really was behind. Such a node may join only if its seal shows that this disk is its newest. A seal has one keeper, whichever of the two A heard last, and that was C. A node that crashes just before the others has no seal, and always waits.

**What was weighed.**

- Let B's mark suffice. B may have got that mark before it had caught up on older objects, which an old copy of A would then make it forget.
- Let either peer vouch for a seal. It could be spent at one and shown again to the other ([the design](../when-a-store-node-may-join.md#only-another-node-can-vouch-for-a-disk)).
- Make no mark after an orderly stop. An idle store's old copies would pass again.

**What is left to try.** Make the ledger a second keeper. A start that only one peer hears needs the ledger anyway, and could be recorded there.

**Test.** The last in `tests/store/test_every_order.py` plays this with the real rules, and is expected to fail if C is the keeper.

The test on real nodes had raced with that mark, in all three of its cases. It now ends the ledger first, so that the two disks are current, as it claims. Its order of store nodes, its limits and its assertions are the same.

**Repeats.** The changed test passed 10 of 10 runs, two of them on two cores, mostly on a very busy machine. The file's other tests passed 3 of 3.
