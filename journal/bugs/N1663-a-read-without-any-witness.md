# N1663: A read's audit entry can be lost unnoticed if the store and most witnesses were away

Status: open. Found by a reviewing model.

**How it shows.** This is what [N1168](N1168-the-last-reads-can-leave-the-audit-log.md) leaves. A result is read while the store and more than half of the witnesses are away. Before the store's next mark, the only ledger and the coordinators' folders go back to a copy from between the last mark and that read. The service carries on, and its audit log lacks the read (P47). No genotypes, results or changes are affected.

**Cause.** Such a read is answered, where a change would get a 503.

**What was tried.** Refusing it would close this, but the sixth promise is that a done result can be read while the store is down, and its two holders may be the only workers left.

**What is left to try.** Tell any workers that answer, such as those holders. They are not waited for after a crash, so the loss would be noticed only if one returns. The entry itself is gone in any case. The replicated ledger has it on two disks.

**Test.** `test_the_loss_of_such_a_reads_entry_...` in `tests/integrity/test_bystanders.py`, expected to fail.
