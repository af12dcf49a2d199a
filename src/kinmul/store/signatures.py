"""Signed URLs (AWS signature version 4) that fix the size of an upload, which obstore's cannot.

It also checks signatures, for the single store's public port.
"""

import hmac
import logging
import re
import time
from collections.abc import Mapping
from datetime import datetime
from functools import lru_cache
from hashlib import sha256
from urllib.parse import parse_qsl, quote, urlencode

import httpx

from kinmul.config import Config
from kinmul.store import credentials

_SCOPE = re.compile(r"\d{8}/[^/]*/s3/aws4_request")
_AUTHORIZATION = re.compile(r"AWS4-HMAC-SHA256 Credential=([^,]+), ?SignedHeaders=([^,]+), ?Signature=(\w+)")
_HEADER_LIFETIME_S = "900"  # as S3 has it
_MOST_FIELDS = 64  # of a query, and of the signed headers, so that a check takes little time

# httpx logs every URL, and whoever reads a signed one in a log can use it.
logging.getLogger("httpx").addFilter(lambda record: "X-Amz-Signature" not in record.getMessage())


class Signer:
    """Makes URLs for one endpoint that work for so many seconds from now."""

    def __init__(self, config: Config, endpoint: str, seconds: float) -> None:
        bucket = httpx.URL(f"{config.bucket_url(endpoint)}/")
        keys = credentials.current(config)
        self._url, self._host, self._path = str(bucket), bucket.netloc.decode(), bucket.raw_path.decode()
        self._date = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        self._scope = f"{self._date[:8]}/{config.external.store_region}/s3/aws4_request"
        self._secret = _signing_key(keys.secret_access_key, self._scope)
        self._arguments = {
            "X-Amz-Algorithm": "AWS4-HMAC-SHA256",
            "X-Amz-Credential": f"{keys.access_key_id}/{self._scope}",
            "X-Amz-Date": self._date,
            "X-Amz-Expires": str(int(seconds)),
        }
        if keys.session_token:
            self._arguments["X-Amz-Security-Token"] = keys.session_token

    def url(
        self, method: str, key: str, size: int | None = None, demands: Mapping[str, str] = {}, **fields: str
    ) -> str:
        """With a size, it takes a body of exactly so many bytes. The key must need no quoting.

        `demands` are further headers that the request must have, with their names in lower case.
        """
        length = {} if size is None else {"content-length": str(size)}
        signed = sorted({"host": self._host, **length, **demands}.items())
        names = ";".join(name for name, _ in signed)
        headers = "".join(f"{name}:{value}\n" for name, value in signed)
        query = _query(*self._arguments.items(), ("X-Amz-SignedHeaders", names), *fields.items())
        # The payload needs no signature, since readers check its BLAKE3.
        request = f"{method}\n{self._path}{key}\n{query}\n{headers}\n{names}\nUNSIGNED-PAYLOAD"
        signature = _signature(self._secret, self._date, self._scope, request)
        return f"{self._url}{key}?{query}&X-Amz-Signature={signature}"


@lru_cache(maxsize=1)  # the URLs of a batch have the same
def _query(*fields: tuple[str, str]) -> str:
    return urlencode(sorted(fields), quote_via=quote)


def signed_until(secret_key: str, method: str, target: str, headers: Mapping[str, str]) -> float:
    """When the request's signature expires, or 0 if it is not this key's. Header names are in lower case."""
    path, _, query = target.partition("?")
    try:
        fields = parse_qsl(query, keep_blank_values=True, max_num_fields=_MOST_FIELDS)
        payload = headers.get("x-amz-content-sha256", "UNSIGNED-PAYLOAD")
        if "authorization" in headers:
            if not (found := _AUTHORIZATION.fullmatch(headers["authorization"])):
                return 0
            (credential, names, given), date = found.groups(), headers["x-amz-date"]
            seconds = _HEADER_LIFETIME_S
        else:
            credential, names, given, date, seconds = (
                dict(fields)[f"X-Amz-{name}"]
                for name in ("Credential", "SignedHeaders", "Signature", "Date", "Expires")
            )
            fields = [field for field in fields if field[0] != "X-Amz-Signature"]
        until = int(datetime.fromisoformat(date).timestamp()) + int(seconds)
        signed = [f"{name}:{' '.join(headers[name].split())}\n" for name in names.split(";", _MOST_FIELDS)]
    except (KeyError, ValueError):
        return 0
    if not _SCOPE.fullmatch(scope := credential.partition("/")[2]):
        return 0
    ordered = sorted((quote(name, safe=""), quote(value, safe="")) for name, value in fields)
    request = "\n".join([method, path, "&".join(map("=".join, ordered)), "".join(signed), names, payload])
    expected = _signature(_signing_key(secret_key, scope), date, scope, request)
    return until if hmac.compare_digest(given.encode(), expected.encode()) else 0


@lru_cache(maxsize=4)  # it changes once a day
def _signing_key(secret_key: str, scope: str) -> bytes:
    secret = f"AWS4{secret_key}".encode()
    for part in scope.split("/"):
        secret = hmac.digest(secret, part.encode(), "sha256")
    return secret


def _signature(signing_key: bytes, date: str, scope: str, request: str) -> str:
    statement = f"AWS4-HMAC-SHA256\n{date}\n{scope}\n{sha256(request.encode()).hexdigest()}"
    return hmac.digest(signing_key, statement.encode(), "sha256").hex()
