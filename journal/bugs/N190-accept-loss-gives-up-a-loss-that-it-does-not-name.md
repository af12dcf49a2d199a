# N190: `accept-loss` gives up a loss that it does not name

Status: fixed. Found by a testing model.

**How it showed.** By the code, and then with a real ledger and store that had both gone back. If a coordinator remembered the ledger's loss, `doctor`, `up` and `accept-loss` named only that, and the command also gave up a cohort that the store lacked.
The reverse happened too. If that coordinator was down, the command named only the store's loss, and the coordinator never raised its alarm about the ledger.

**Cause.** A comparison ends at the first loss that it finds, and accepting one reset the records of both.

**Fix.** Those three commands now look at the store as well, name both losses, and say to put the store's disk back first. A coordinator's own refusal still names the ledger's alone, since it must not wait for the store.
Accepting only a store's loss leaves the ledger's numbers as they are, so a loss of the ledger's is still noticed when its witness returns.

**Cost.** One more listing in those commands, when the ledger has gone back.

**Test.** `test_an_old_ledger_does_not_hide_an_old_store_from_the_operator` and `test_accepting_the_loss_of_a_store_gives_up_nothing_of_the_ledgers` in `tests/backup/test_marks.py`. Both failed without the fix.
