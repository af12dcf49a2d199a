"""A result gives its inputs away, so it is shared no further than a colleague's cohort is."""

import pytest

from kinmul.errors import Refused
from kinmul.ledger.access.users import User
from tests.ledger.desk import Desk


@pytest.mark.parametrize("with_everyone", [True, False])
async def test_a_deleted_cohort_is_passed_on_to_nobody(desk: Desk, with_everyone: bool):
    ledger = desk.ledger
    await ledger.users.add(User("dave", False), "dave")
    cohort = await desk.cohort("ann", shared=with_everyone)
    for recipient in () if with_everyone else ("bob", "dave"):
        assert await ledger.sharing.share("ann", cohort.id, recipient)
    before, after = [(await desk.job(cohort, user="bob")).id for _ in range(2)]
    assert await ledger.sharing.share("bob", before, "dave")
    await ledger.cohorts.delete("ann", cohort.id)
    with pytest.raises(Refused, match=f"another user's cohort {cohort.id}"):
        await ledger.sharing.share("bob", after, "dave")
    assert await ledger.jobs.get("dave", after) is None
    assert await ledger.sharing.share("bob", after, "ann")
