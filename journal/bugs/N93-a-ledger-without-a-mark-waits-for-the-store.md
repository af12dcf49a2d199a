# N93: A ledger that has no mark yet is not used until the store answers

Status: fixed. Found by a testing model.

**How it showed.** A new cluster whose store had not been started refused every request, also to add a user. So would a folder of fe26d86 whose store is away at the first start.

**Cause.** [The marks](../marks.md) took a ledger without one for a disk that may be new, and waited for the store without end.

**Fix.** It waits for 20 s, like any ledger that has restarted, and is compared when the store answers.

**Cost.** A ledger on a new machine answers as an empty one for as long as the store is away too, unless a coordinator remembers the former one (N102). An emptied folder is still refused by the marker beside it.

**Test.** `test_a_ledger_without_a_mark_is_used_while_the_store_is_away_and_compared_later` in `tests/backup/test_marks.py`.

**Undone on purpose** by [N860](N860-an-old-ledger-answers-while-the-store-is-away.md), since this let an old ledger answer. Its test now demands the wait, as `test_a_new_ledger_is_not_used_while_the_store_is_away`.

No rule can have both. A new cluster's ledger and a used cluster's ledger on a new machine are the same, byte for byte, and only the store tells them apart. The refusal says that it waits for the store, and ends when that starts.
`test_each_rule_is_needed[anybody vouches]` in `tests/integrity/test_every_order.py` shows what answering would cost.
