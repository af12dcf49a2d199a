"""Keeps uploads from an operator's bucket that has versions, or lets a signed upload copy another object.

AWS refuses a request with an `x-amz-` header that its signature does not cover. Ceph RGW 16 and MinIO
obey it. Whoever holds one upload URL could then copy any object whose key they know into their own cohort.
"""

import time

import httpx

from kinmul.config import Config
from kinmul.errors import Unavailable
from kinmul.net import s3_errors
from kinmul.net.policy import TryAgain
from kinmul.store import connection, versions
from kinmul.store.keys import PROBES

TRUSTED_S = 60  # an operator may change the bucket's policy at any time
_SOURCE, _TARGET = f"{PROBES}copy-source", f"{PROBES}copy-target"


class UploadGuard:
    """Keeps a coordinator from signing uploads unless the store has lately been seen to be safe."""

    def __init__(self) -> None:
        self._trusted_until = 0.0

    async def require_safe(self, config: Config) -> None:
        if time.monotonic() < self._trusted_until:
            return
        if found := await problem(config, config.store_urls):
            raise Unavailable(f"uploads are switched off: {found}")
        self._trusted_until = time.monotonic() + TRUSTED_S


async def problem(config: Config, endpoints: list[str]) -> str:
    """What is unsafe about the store, or an empty string. The bundled stores are safe, and not probed."""
    if not config.external.store_urls:
        return ""
    if found := await versions.problem(config, endpoints):
        return found
    if not await connection.probe(config, endpoints, _copies):
        return ""
    return (
        f"bucket '{config.bucket}' lets a signed upload copy other people's objects; "
        "the operator must deny that with a bucket policy, or on MinIO a user's, as docs/s3.md describes"
    )


async def _copies(bucket: connection.Endpoint) -> bool:
    """A plain upload comes first, so that a refusal of the second can only be due to its header."""
    if not (plain := await _put(bucket, _SOURCE, {})).is_success:
        raise TryAgain(f"a signed upload got {s3_errors.describe(plain.status_code, plain.text)}")
    copy = await _put(bucket, _TARGET, {"x-amz-copy-source": f"/{bucket.config.bucket}/{_SOURCE}"})
    if not copy.is_success and copy.status_code not in (400, 403, 501):
        raise TryAgain(f"HTTP {copy.status_code} for a signed upload")
    return copy.is_success and bool(copy.content)  # a copy is answered with XML, and an upload with nothing


async def _put(bucket: connection.Endpoint, key: str, headers: dict[str, str]) -> httpx.Response:
    answer = await bucket.send("PUT", key, headers=headers)
    if s3_errors.is_full(answer.status_code, answer.text):
        raise s3_errors.no_room("uploads")
    return answer
