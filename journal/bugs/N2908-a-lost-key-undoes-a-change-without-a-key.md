# N2908: A key that an old ledger has lost can undo a later change that had no key

Status: fixed. Found by a testing model.

**How it showed.** It was what remained of [N2020](N2020-a-full-store-that-nobody-can-empty.md), and was shown on the ledger alone.

**Cause.** A change without a key took the turn after the last key that the ledger knew. A lost key's turn is later than that.

**Fix.** The next turn is never before the server's start, and a ledger goes back only by starting anew. The present time would cover more, but a clock that is set back would then refuse sound keys.

A testing model then saw that a slot could keep the start of a server whose clock was ahead, and refuse every new key. So a new key is never earlier than any slot's turn.

**Test.** `test_a_key_that_the_ledger_has_lost_does_not_undo_a_change_without_a_key` in `tests/ledger/test_overtaken.py`.
