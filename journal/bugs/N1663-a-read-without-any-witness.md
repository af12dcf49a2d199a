# N1663: A read's audit entry can be lost unnoticed if the store and most witnesses were away

Status: open, as an accepted limit. Found by a reviewing model.

**How it shows.** This is what [N1168](N1168-the-last-reads-can-leave-the-audit-log.md) leaves. A result is read while the store is away and too few witnesses are up to confirm a change. Before the store's next mark, the only ledger and the coordinators' folders go back to a copy from between the last mark and that read. The service carries on, and its audit log lacks the read (P47). No genotypes, results or changes are affected.

**Cause.** Such a read is answered, where a change would get a 503.

**What was tried.** Refusing it would close this, but the sixth promise is that a done result can be read while the store is down, and its two holders may be the only workers left.

**Why no fix is possible.** A result must be readable through one holder. If the ledger goes back and that holder is dead, no running node differs from a history without the
read. The witnesses that do answer are told, so the loss is noticed if one of them is heard. `docs/promises.md` states the limit. The replicated ledger has the entry on two disks.

**Test.** `test_such_a_reads_audit_entry_is_only_as_durable_as_the_ledger` in `tests/integrity/test_worker_witnesses.py` shows the limit. The expected failure is in `tests/open_bugs/test_several_old_disks.py`.
