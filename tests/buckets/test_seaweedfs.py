"""An operator's own S3 may be SeaweedFS. A mock has the fault of it that the client makes up for."""

from kinmul.data.chunks import digest
from kinmul.store import keys
from kinmul.store.client import Store
from tests.buckets.mock import config_for, serving


async def test_an_object_that_is_in_no_listing_gets_its_folder_before_it_counts_as_stored():
    key, written = keys.table_tile("cut", digest(b"tile")), []

    def answer(request):
        if request.command == "PUT":
            written.append(request.path)
        if "list-type" not in request.path:
            return (
                200,
                {},
                "tile"
                if request.command == "GET"
                else "<DeleteResult><Deleted><Key>x</Key></Deleted></DeleteResult>",
            )
        entry = f"<Key>{key}</Key><Size>4</Size><LastModified>2020-01-01T00:00:00Z</LastModified>"
        return (
            200,
            {},
            f"<ListBucketResult>{f'<Contents>{entry}</Contents>' * len(written)}</ListBucketResult>",
        )

    with serving(answer) as s3:
        await (store := Store(config_for(s3.url))).put(key, b"tile")
        assert await store.keys("tables/") == [key]
    assert [path.rpartition("/")[0] for path in written] == ["/kinmul/tables/cut"]
