"""A prepared call means what its plain text does, and is planned only once."""

import contextlib
import math
from datetime import UTC, datetime

import psycopg
import pytest

from kinmul.ledger import connect, session
from kinmul.ledger.database import Database
from tests.ledger.desk import Desk

PREPARED = "SELECT count(*) FROM pg_prepared_statements"
VALUES = [
    *(None, True, False, 0, 1, -1, 2**31 - 1, 2**31, -(2**40), 2**70, 0.0, -1.5, 1e300, math.inf),
    *("", "NULL", "0", "it's; -- $1 %(x)s \\", "'::int", "é", b"\0'", [], [1, 2], [2**40], ["a'", None]),
    datetime(2027, 1, 1, tzinfo=UTC),
]


@pytest.fixture
def database(desk: Desk):
    with contextlib.closing(Database(desk.server.config, 1)) as opened:
        yield opened


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT %(x)s AS x, '100%%; ' AS text",
        "SELECT pg_typeof(x)::text AS type FROM (SELECT %(x)s AS x) AS given",
        "SELECT 1; -- it's; one\nSELECT (%(x)s IS NULL) AS absent, true AND %(x)s IS NOT NULL AS there",
        "SELECT 1; SELECT json_build_array(%(x)s)::text AS any_type",  # a string there has no type
    ],
)
async def test_every_kind_of_value_gives_what_its_literal_does(desk: Desk, database: Database, sql: str):
    with psycopg.connect(connect.dsn(desk.server.config), autocommit=True) as plain:
        for value in VALUES * 2:
            cursor = psycopg.ClientCursor(plain, row_factory=psycopg.rows.dict_row).execute(sql, {"x": value})
            while cursor.nextset():
                pass
            assert await database.run(sql, {"x": value}) == cursor.fetchall(), value


async def test_a_call_is_prepared_once_and_a_session_keeps_only_so_many(database: Database):
    for name in ("ann", "bob", "cy"):
        await database.run("SELECT name FROM users WHERE name = %(name)s", {"name": name})
    assert await database.run("SELECT generic_plans, custom_plans FROM pg_prepared_statements") == [
        {"generic_plans": 3, "custom_plans": 0}
    ]
    for number in range(session.MOST_PREPARED + 10):
        assert await database.run(f"SELECT {number} + %(one)s AS sum", {"one": 1}) == [{"sum": number + 1}]
    assert (await database.run(PREPARED))[0]["count"] <= session.MOST_PREPARED


async def test_a_call_outlives_a_migration_that_changes_its_columns(desk: Desk, database: Database):
    sql, values = "SELECT * FROM notes WHERE id = %(id)s", {"id": 1}
    with pytest.raises(psycopg.errors.UndefinedTable):
        await database.run(sql, values)
    desk.server.sql("CREATE TABLE notes AS SELECT 1 AS id")
    assert await database.run(sql, values) == [{"id": 1}]
    desk.server.sql("ALTER TABLE notes ADD text text")
    assert await database.run(sql, values) == [{"id": 1, "text": None}]


async def test_a_call_whose_last_statement_fails_changes_nothing(desk: Desk, database: Database):
    with pytest.raises(psycopg.errors.DivisionByZero):
        sql = "DELETE FROM users WHERE name = %(name)s; SELECT 1 / (%(one)s - 1)"
        await database.run(sql, {"name": "ann", "one": 1})
    assert "ann" in desk.server.sql("SELECT name FROM users")


async def test_a_value_and_an_answer_may_be_larger_than_the_sockets_buffers(database: Database):
    text = "x" * (32 << 20)
    assert await database.run("SELECT %(text)s AS text", {"text": text}) == [{"text": text}]
