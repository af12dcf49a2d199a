# N2921: After damage was accepted, a lost cohort's result has row numbers for its sample IDs

Status: fixed. Found by a testing model.

**How it showed.** The only ledger lost the block with a cohort's row, and the operator accepted that. A `.kin0` of that cohort was then saved with 0 and 1 in place of `patient0` and `patient1`, and without an error. Its values were right.
With numeric IDs, that names other people. If only one of a job's two cohorts was lost, every read of its result got HTTP 500.

**Cause.** The fix of [N2917](N2917-backups-after-accepted-damage-do-not-restore.md) gives the lost cohort a row without labels. The manifest then said that its IDs had been left out on request, and a client took that for a cohort that never had any.

**Fix.** A readable job always keeps its cohorts' labels, even if they hold no IDs. So labels that are NULL are lost, and no new column is needed. That also covers the rows that [N2918](N2918-accepted-damage-erases-shared-chunks.md) makes.
`find_table` refuses every request that needs them, also an earlier client's. The values can still be read by their row numbers.

**The same mistake elsewhere.** A lost row of `segments` gave a shorter list of pairs ([N3120](N3120-a-lost-segment-shortens-a-list-of-pairs.md)). By reading, the others give no wrong answer: a lost block of IDs is refused, a lost user or share only ends access,
a lost loan or holder has its tiles computed again, and a lost model of ancestry is described as not recorded.

**Leads,** none of which was run: a full store may stop `accept-loss` at `lost_packs.unpack`, and so may a missing table file or a lost block of `marks`.

**Test.** `tests/api/test_lost_rows.py`.
