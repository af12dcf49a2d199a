"""S3's signatures (version 4), for the two things that obstore lacks: signing a length, and checking one."""

import calendar
import hmac
import re
import time
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from functools import cached_property
from hashlib import sha256
from urllib.parse import parse_qsl, quote, urlencode

import httpx

SKEW_S = 900  # how far two clocks may differ, as in S3
_ALGORITHM = "AWS4-HMAC-SHA256"
_DATE = "%Y%m%dT%H%M%SZ"
_AUTHORIZATION = re.compile(
    rf"{_ALGORITHM} Credential=(?P<Credential>\S+), ?SignedHeaders=(?P<SignedHeaders>\S+), ?"
    r"Signature=(?P<Signature>\w+)"
)


class Denied(Exception):
    """With S3's code for the reason."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code


@dataclass(frozen=True)
class _Signer:
    secret: str
    date: str
    scope: str

    @cached_property
    def _key(self) -> bytes:
        key = f"AWS4{self.secret}".encode()
        for part in self.scope.split("/"):
            key = hmac.digest(key, part.encode(), "sha256")
        return key

    def sign_put(self, path: str, query: str, headers: Mapping[str, str]) -> str:
        """It does not cover the body's bytes: readers check their BLAKE3."""
        names = sorted(headers)
        lines = [f"{name}:{headers[name]}" for name in names]
        request = "\n".join(["PUT", path, query, *lines, "", ";".join(names), "UNSIGNED-PAYLOAD"])
        statement = "\n".join([_ALGORITHM, self.date, self.scope, sha256(request.encode()).hexdigest()])
        return hmac.digest(self._key, statement.encode(), "sha256").hex()


def upload_urls(
    bucket_url: str,
    sizes: Iterable[tuple[str, int]],
    seconds: float,
    *,
    access_key: str,
    secret: str,
    region: str,
) -> list[str]:
    """For each key a URL that takes a body of exactly its size. The keys must need no quoting."""
    bucket, date = httpx.URL(bucket_url), time.strftime(_DATE, time.gmtime())
    host, path = bucket.netloc.decode(), bucket.raw_path.decode()
    signer = _Signer(secret, date, f"{date[:8]}/{region}/s3/aws4_request")
    query = _encoded(
        {
            "X-Amz-Algorithm": _ALGORITHM,
            "X-Amz-Credential": f"{access_key}/{signer.scope}",
            "X-Amz-Date": date,
            "X-Amz-Expires": str(int(seconds)),
            "X-Amz-SignedHeaders": "content-length;host",
        }
    )
    return [
        f"{bucket_url}/{key}?{query}&X-Amz-Signature="
        + signer.sign_put(f"{path}/{key}", query, {"content-length": str(size), "host": host})
        for key, size in sizes
    ]


def signer_of(target: str, headers: Mapping[str, str], secret: str) -> str:
    """The access key under which this PUT was signed, in its headers or in its URL. Raises `Denied`."""
    path, _, arguments = target.partition("?")
    query = dict(parse_qsl(arguments, keep_blank_values=True))
    claim = _claim(query, headers)
    query.pop("X-Amz-Signature", None)
    try:
        access_key, scope = claim["Credential"].split("/", 1)
        signed = {name: headers[name] for name in claim["SignedHeaders"].split(";")}
        due = _Signer(secret, claim["Date"], scope).sign_put(path, _encoded(query), signed)
        genuine = hmac.compare_digest(due.encode(), claim["Signature"].encode())
    except (KeyError, ValueError):
        genuine = False
    if not genuine or any(name.startswith("x-amz-") and name not in signed for name in headers):
        raise Denied("SignatureDoesNotMatch", "the request is not the one that was signed")
    age = time.time() - calendar.timegm(time.strptime(claim["Date"], _DATE))
    if not -SKEW_S <= age <= int(claim.get("Expires", SKEW_S)):
        raise Denied(
            "RequestExpired", f"the signature has expired, or the clocks differ: it is {age:.0f} s old"
        )
    return access_key


def _claim(query: Mapping[str, str], headers: Mapping[str, str]) -> dict[str, str]:
    if found := _AUTHORIZATION.fullmatch(headers.get("authorization", "")):
        return {**found.groupdict(), "Date": headers.get("x-amz-date", "")}
    return {name.removeprefix("X-Amz-"): value for name, value in query.items()}


def _encoded(query: Mapping[str, str]) -> str:
    return urlencode(sorted(query.items()), quote_via=quote)
