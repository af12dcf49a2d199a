from tests.ledger.schema_file import FILE, migrated_schema


async def test_the_schema_file_shows_what_the_migrations_leave(server):
    assert FILE.read_text() == await migrated_schema(server), "run `python -m tests.ledger.schema_file`"
