# N234: A result of a cohort that was once shared with everyone reaches a group's later members

Status: open. Found by a tester.

**How it showed.** Ann shared a cohort with everyone. Bob multiplied it by an identity matrix, and shared the result with a group of his own. Ann deleted the cohort. Bob then added a user whose account was made afterwards, and that user read her genotypes (P44).

**Cause.** A result's inputs are looked at when it is shared ([N215](N215-a-deleted-cohort-is-passed-on.md)), but not when a group gains a member.

**Fix.** None is made. Both small fixes would refuse ordinary use. One forbids sharing a result of a public cohort with a group. The other admits nobody to a group that holds a result of a cohort which has since been deleted. A sound fix would let a member read a group's result only if its inputs were open to them when they joined, which the ledger does not record.

**Test.** `tests/cases/a_group_passes_a_deleted_cohort_on.py`, which is expected to fail.

**For users.** Results that colleagues have computed from your cohort and shared with their groups stay shared when you take it back or delete it, also with those who join later. Share a cohort with named users if that matters.
