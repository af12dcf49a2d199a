"""Names what is wrong with an operator's bucket, by making one request of each kind that kinmul needs."""

import httpx

from kinmul.config import Config
from kinmul.net import s3_errors
from kinmul.net.policy import TryAgain
from kinmul.store import connection
from kinmul.store.keys import PROBES


async def why_unusable(config: Config, endpoint: str) -> str:
    """The cause and the remedy of the first request that fails, or an empty string."""
    return await connection.probe(config, [endpoint], _first_fault)


async def is_public(config: Config, endpoint: str, key: str) -> bool:
    """Whether this object, which exists, can be read without a signature."""

    async def read(bucket: connection.Endpoint) -> bool:
        return (await bucket.http.get(f"{config.bucket_url(endpoint)}/{key}")).is_success

    return await connection.probe(config, [endpoint], read)


async def _first_fault(bucket: connection.Endpoint) -> str:
    key = f"{PROBES}rights"  # it stays, since several machines may be reading it
    for right, method, target, query in (
        ("s3:ListBucket", "GET", "", {"list-type": "2", "max-keys": "1"}),
        ("s3:PutObject", "PUT", key, {}),
        ("s3:GetObject", "GET", key, {}),
        ("s3:DeleteObject", "DELETE", f"{key}-absent", {}),
    ):
        answer = await bucket.send(method, target, query)
        status, text = answer.status_code, answer.text
        if s3_errors.is_full(status, text):
            raise s3_errors.no_room("a single byte")
        if answer.is_server_error or status == httpx.codes.TOO_MANY_REQUESTS:
            raise TryAgain(s3_errors.describe(status, text))
        if s3_errors.code(text) == "AccessDenied":
            if "expired" in text or "not valid yet" in text or "not yet valid" in text:
                return s3_errors.OTHER_CLOCK
            return f"it denies {right}; grant that to kinmul's key, and check the bucket's policy"
        if not (target or s3_errors.code(text) or "<ListBucketResult" in text):
            return f"it does not answer as an S3 does (HTTP {status}); correct external.store_endpoint"
        if not answer.is_success:
            return s3_errors.describe(status, text)
    return ""
