"""Tokens' lifetimes, and erasing a user whose history is too long for one transaction."""

from datetime import UTC, datetime, timedelta

import psycopg
import pytest

from kinmul.errors import Refused
from kinmul.ledger import Ledger, connect
from kinmul.ledger.access.users import User
from kinmul.ledger.records.erasure import ERASED_PER_PASS, SHARES_PER_CALL
from tests.ledger import year_of_jobs
from tests.ledger.desk import Desk
from tests.ledger.year_of_jobs import BUSIEST, cohort_id

JOBS = 5000


async def test_others_lose_access_at_once_and_the_collector_deletes_the_rest(desk: Desk, ledger: Ledger):
    cohort = await desk.cohort()
    job = await desk.finished(cohort)
    with psycopg.connect(connect.dsn(desk.server.config), autocommit=True) as connection:
        year_of_jobs.fill(connection, JOBS, cohort.id, job)
    others = f"SELECT count(*) FROM jobs WHERE NOT deleted AND user_name <> '{BUSIEST}'"
    before = desk.server.sql(others)
    assert BUSIEST in {job.user for job in await ledger.jobs.shared_with("user-1", None, 100)}
    assert await ledger.cohorts.find("bob", cohort_id(0))

    await ledger.erasure.erase("admin", BUSIEST)
    assert await ledger.erasure.stored_by("admin", BUSIEST, None, 1)
    assert BUSIEST not in {job.user for job in await ledger.jobs.shared_with("user-1", None, 100)}
    assert not await ledger.cohorts.find("bob", cohort_id(0))

    await desk.job(user=BUSIEST)  # as a coordinator would that froze after it had checked their token
    for _ in range(JOBS // ERASED_PER_PASS):
        await ledger.garbage.collect()
    assert not await ledger.erasure.stored_by("admin", BUSIEST, None, 1)
    assert (await ledger.users.accounts(BUSIEST))[0].stored_bytes == 0
    assert desk.server.sql(others) == before


async def test_a_users_shares_are_ended_in_batches_and_only_if_the_user_may_be_erased(
    desk: Desk, ledger: Ledger
):
    """One transaction for 150,000 of them never ended within its deadline."""
    count = 2 * SHARES_PER_CALL + 1
    numbers = f"generate_series(1, {count}) AS n"
    desk.server.sql(f"INSERT INTO shares SELECT 'c-' || n, 'bob', 'ann', 'cohort', now() FROM {numbers}")
    with pytest.raises(Refused):
        await ledger.erasure.erase("admin", "ann")
    assert desk.server.sql("SELECT count(*) FROM shares") == [count]
    await ledger.sharing.add_member("ann", "ann:lab", "bob")
    await ledger.users.set_token("ann", None)
    assert await ledger.erasure.erase("admin", "ann")
    assert desk.server.sql("SELECT count(*) FROM shares UNION ALL SELECT count(*) FROM group_members") == [
        0,
        0,
    ]
    by_transaction = desk.server.sql(
        "SELECT count(*) FROM audit WHERE action = 'unshare' GROUP BY xmin::text"
    )
    assert sorted(by_transaction) == [1, SHARES_PER_CALL, SHARES_PER_CALL]


async def test_new_tokens_last_as_long_as_the_policy_says_unless_they_are_given_a_lifetime(desk: Desk):
    users = desk.open(token_lifetime_s=30 * 86400).users
    for name, lifetime_s in (("usual", None), ("brief", 86400), ("lasting", 0)):
        await users.add(User(name, False), name, lifetime_s=lifetime_s)
    for name in ("bob", "brief", "lasting"):
        await users.set_token(name, f"{name} again")
    days = {
        account.name: account.expires_at and round((account.expires_at - datetime.now(UTC)) / timedelta(1))
        for account in await users.accounts()
    }
    assert days == {"admin": None, "ann": None, "bob": 30, "usual": 30, "brief": 1, "lasting": None}
