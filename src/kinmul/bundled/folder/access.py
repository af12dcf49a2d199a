"""Which requests the store obeys: those that its key has signed, in full and lately."""

import re
import time
from collections.abc import Mapping
from datetime import datetime

from kinmul.bundled.folder.messages import Refusal
from kinmul.store import signatures

MOST_SKEW_S = 900  # as S3 has it
_SIGNED = re.compile(r"Credential=([^,]+), ?SignedHeaders=([^,]+)")


class Access:
    def __init__(self, access_key: str, secret_key: str) -> None:
        self._access_key, self._secret_key = access_key, secret_key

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
