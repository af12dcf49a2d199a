"""Signed URLs (AWS signature version 4) that fix the size of an upload, which obstore's cannot."""

import hmac
import time
from collections.abc import Iterable
from hashlib import sha256
from urllib.parse import quote, urlencode

import httpx

from kinmul.config import Config


def upload_urls(config: Config, endpoint: str, sizes: Iterable[tuple[str, int]], seconds: float) -> list[str]:
    """For each key, a URL that takes a body of exactly its size. The keys must need no quoting."""
    bucket, date = httpx.URL(f"{endpoint}/{config.bucket}"), time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    scope = f"{date[:8]}/{config.external.store_region}/s3/aws4_request"
    secret = f"AWS4{config.secrets.store_secret_key}".encode()
    for part in scope.split("/"):
        secret = hmac.digest(secret, part.encode(), "sha256")
    arguments = {  # in the order that the signature demands
        "X-Amz-Algorithm": "AWS4-HMAC-SHA256",
        "X-Amz-Credential": f"{config.secrets.store_access_key}/{scope}",
        "X-Amz-Date": date,
        "X-Amz-Expires": int(seconds),
        "X-Amz-SignedHeaders": "content-length;host",
    }
    query = urlencode(arguments, quote_via=quote)
    host, path = bucket.netloc.decode(), bucket.raw_path.decode()

    def signature(key: str, size: int) -> str:
        headers = f"content-length:{size}\nhost:{host}\n\ncontent-length;host"
        request = f"PUT\n{path}/{key}\n{query}\n{headers}\nUNSIGNED-PAYLOAD"  # readers check the BLAKE3
        statement = f"AWS4-HMAC-SHA256\n{date}\n{scope}\n{sha256(request.encode()).hexdigest()}"
        return hmac.digest(secret, statement.encode(), "sha256").hex()

    return [f"{bucket}/{key}?{query}&X-Amz-Signature={signature(key, size)}" for key, size in sizes]
