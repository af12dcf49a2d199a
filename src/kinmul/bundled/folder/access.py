"""Which requests the store obeys: those that its key has signed, in full, lately, and for this very run."""

import re
import time
from collections.abc import Mapping
from datetime import datetime

from kinmul.bundled.folder.messages import Refusal
from kinmul.store import signatures

MOST_SKEW_S = 900  # as S3 has it
_SIGNED = re.compile(r"Credential=([^,]+), ?SignedHeaders=([^,]+)")


class Access:
    """`since` is a time of the boot clock. What was signed before it may have been heard by an impostor."""

    def __init__(self, access_key: str, secret_key: str, since: float | None) -> None:
        self._access_key, self._secret_key, self._since = access_key, secret_key, since

    def require(self, method: str, target: str, query: Mapping[str, str], headers: Mapping[str, str]) -> None:
        """Raises `Refusal` unless the request is to be obeyed. The headers' names are in lower case."""
        if not (until := signatures.signed_until(self._secret_key, method, target, headers)):
            raise Refusal(403, "SignatureDoesNotMatch", "No valid signature")
        if by_header := _SIGNED.search(headers.get("authorization", "")):
            (credential, names), date = by_header.groups(), headers["x-amz-date"]
        else:
            credential, names, date = (query[f"X-Amz-{x}"] for x in ("Credential", "SignedHeaders", "Date"))
        if credential.partition("/")[0] != self._access_key:
            raise Refusal(403, "InvalidAccessKeyId", "No such key")
        if {name for name in headers if name.startswith("x-amz-")}.difference(names.split(";")):
            raise Refusal(403, "SignatureDoesNotMatch", "A header is not signed")
        signed_at, now = datetime.fromisoformat(date).timestamp(), time.time()
        if now > until:
            raise Refusal(403, "ExpiredToken", "Request has expired")
        if signed_at > now + MOST_SKEW_S:
            raise Refusal(403, "RequestTimeTooSkewed", "The signer's clock is ahead of the store's")
        if self._since is not None and now - signed_at > boot_clock() - self._since:
            # Whoever holds the key signs each attempt anew. Whoever holds a URL must ask for another.
            status, code = (503, "ServiceUnavailable") if by_header else (403, "ExpiredToken")
            raise Refusal(status, code, "Request has expired, since the store has restarted")


def boot_clock() -> float:
    """Seconds that go on through a suspension, and that setting the time of day does not change."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)
