"""S3 answers a DELETE of many keys with 200, also if it has kept some."""

import pytest

from kinmul.store.client import Store
from tests.buckets.mock import config_for, serving

KEY = "tables/job/tile"
LISTED = (
    f"<Contents><Key>{KEY}</Key><Size>4</Size><LastModified>2020-01-01T00:00:00Z</LastModified></Contents>"
)


@pytest.mark.parametrize("code", ["InternalError", "AccessDenied"])
async def test_a_key_that_the_answer_lists_as_an_error_does_not_count_as_deleted(code):
    deletions = []

    def answer(request):
        if "list-type" in request.path:
            return 200, {}, f"<ListBucketResult>{LISTED}</ListBucketResult>"
        kept = f"<Error><Key>{KEY}</Key><Code>{code}</Code><Message>no</Message></Error>"
        deletions.append(f"<Deleted><Key>{KEY}</Key></Deleted>" if deletions else kept)
        return 200, {}, f"<DeleteResult>{deletions[-1]}</DeleteResult>"

    with serving(answer) as s3:
        await Store(config_for(s3.url)).delete_prefix("tables/job/")
    assert len(deletions) >= 3, "two of the key, and one of its folder"
