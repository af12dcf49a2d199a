# N282: A colleague's job keeps an erased user's genotypes

Status: fixed. Found by a testing model, as the first lead of [R10](R10-leads-that-nobody-has-followed.md).

**How it showed.** Bob's job on Ada's cohort was queued when she was erased. Her genotypes stayed in the store, entered a new backup, and were returned by the job when it ran (P48).

**Cause.** Erasing only deleted her cohorts, and a deleted cohort stays while anything pins it. Four things do: a queued job, a running one, a repair, and a table that is not yet archived. Each can also pin a colleague's filtered copy.

**Fix.** One view, `erased_cohorts`, names the deleted cohorts that hold an erased user's genotypes. Jobs and repairs on them fail with that reason, and unarchived tables do not pin them. The collector does this in the transaction that collects the cohorts, so no job meets a missing chunk first.

**Cost.** A done table of an erased user's cohort cannot be computed again if it loses both its holders in the seconds before it is archived. The erasure wins, since a full store could otherwise put it off without end.

**Test.** `tests/ledger/test_erased_inputs.py`.
