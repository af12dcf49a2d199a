# N234: A result of a cohort that was once shared with everyone reaches a group's later members

Status: fixed. Found by a testing model.

**How it showed.** Ann shared a cohort with everyone. Bob multiplied it by an identity matrix, and shared the result with a group of his own. Ann deleted the cohort. Bob then added a user whose account was made afterwards, and that user read her genotypes (P44).

**Cause.** A result's inputs are looked at when it is shared ([N215](N215-a-deleted-cohort-is-passed-on.md)), but not when a group gains a member.

**Fix.** The ledger records when each member joined, and when each share of a cohort ended (`230_closed_cohorts.sql`). A member reads a group's result only if each input of a third party is open to them now, or was at some time since they joined (`RESULT_IS_SHARED`). Both moments are positions in the audit log, so a clock that is put back changes nothing, and the migration reads them from the log for existing groups. Triggers note the end of a share, since five statements can end one.

Marking the results at the moment of joining, or of closing, was not chosen: either is unbounded work within one call.

**Limit.** A cohort that was made public before there was an audit log, and whose row is gone, has no record. Results of a filtered copy of it are closed to groups.

**Test.** `test_a_groups_result_reaches_only_members_to_whom_its_input_was_open` in `tests/ledger/test_passing_on.py`, for every way to a result, also across the migration.
