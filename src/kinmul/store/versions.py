"""Finds out whether an operator's bucket keeps versions, in which case deleting an object erases nothing."""

import re
from collections.abc import Sequence

import httpx

from kinmul.config import Config
from kinmul.errors import Refused
from kinmul.net.policy import TryAgain
from kinmul.store import connection
from kinmul.store.keys import PROBES

_KEY = f"{PROBES}versions"
# A bucket whose versioning is suspended keeps the versions that it has.
_STATUS = re.compile(r"<Status>\s*(Enabled|Suspended)\s*<")


async def problem(config: Config, endpoints: Sequence[str]) -> str:
    """The fault and its remedy, or an empty string. The bundled stores have none, and are not asked."""
    if not config.external.store_urls:
        return ""
    if (keeps_versions := await connection.probe(config, endpoints, _keeps_versions)) is None:
        return (
            f"bucket '{config.bucket}' does not say whether it ever had versioning, which keeps deleted "
            "genotypes; the operator must give kinmul's key the right s3:GetBucketVersioning"
        )
    if not keeps_versions:
        return ""
    return (
        f"bucket '{config.bucket}' has or had versioning, so it keeps deleted genotypes; the operator must "
        "stop the cluster, copy the current objects to a bucket that never had it, name that in the setting "
        "`bucket`, and delete this one with all its versions"
    )


async def refuse(config: Config, what: str) -> None:
    """Refuses to do `what` on a bucket with versions. Raises `Unavailable` if it does not answer."""
    if found := await problem(config, config.store_urls):
        raise Refused("bad-input", f"cannot {what}: {found}")


async def _keeps_versions(bucket: connection.Endpoint) -> bool | None:
    """Asks the bucket, and watches a write and a deletion. None if it will not say, and shows no sign."""

    async def send(method: str, key: str, **query: str) -> httpx.Response:
        answer = await bucket.send(method, key, query)
        if answer.status_code in (429, 500, 502, 503, 504):
            raise TryAgain(f"HTTP {answer.status_code} when asked about versions")
        return answer

    if _STATUS.search((asked := await send("GET", "", versioning="")).text):
        return True
    if (await send("PUT", _KEY)).headers.get("x-amz-version-id", "") not in ("", "null"):
        return True
    if (deleted := await send("DELETE", _KEY)).headers.get("x-amz-delete-marker") == "true":
        return True
    return None if asked.status_code == 403 and deleted.is_success else False
