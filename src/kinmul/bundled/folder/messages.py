"""S3's documents and header values, as far as kinmul uses them."""

import itertools
import os
import re
import time
from collections.abc import Iterable
from xml.etree import ElementTree
from xml.sax.saxutils import escape

from kinmul.bundled.folder.files import object_size

_RANGE = re.compile(r"bytes=(?:(\d{1,18})-(\d{0,20})|-(\d{1,18}))", re.ASCII)


class Refusal(Exception):
    def __init__(self, status: int, code: str, message: str) -> None:
        self.status, self.document = status, _element("Error", Code=code, Message=message)


def etag(tag: str) -> str:
    """S3's is an MD5, which would cost more than all else that a write does."""
    return f'"xxh3-{tag}"'


def byte_range(header: str, size: int) -> tuple[int, int] | None:
    """The start and end that a Range header asks for. None, as for several ranges, means the whole object."""
    if not (found := _RANGE.fullmatch(header)):
        return None
    first, last, suffix = found.groups()
    start = max(0, size - int(suffix)) if suffix else int(first)
    end = min(size, int(last) + 1) if last else size
    if start >= end:
        raise Refusal(416, "InvalidRange", "The requested range is not satisfiable")
    return start, end


def page(found: Iterable[tuple[str, os.stat_result]], prefix: str, delimiter: str, most: int) -> str:
    """The answer to ListObjectsV2. The token for the next page is the last key that this one covers."""

    def entry_of(each: tuple[str, os.stat_result]) -> tuple[str, bool]:
        at = each[0].find(delimiter, len(prefix)) if delimiter else -1
        return (each[0], False) if at < 0 else (each[0][: at + len(delimiter)], True)

    entries: list[str] = []
    last, end = "", _fields(IsTruncated="false")
    for (name, is_prefix), group in itertools.groupby(found, entry_of):
        if len(entries) >= most:
            end = _fields(IsTruncated="true", NextContinuationToken=last)
            break
        last, status = max(group)
        size, at = object_size(status.st_size), _moment(status.st_mtime)
        entries.append(
            _element("CommonPrefixes", Prefix=name)
            if is_prefix
            else _element("Contents", Key=name, Size=size, LastModified=at)
        )
    entries.sort(key=lambda entry: entry.startswith("<CommonPrefixes>"))
    return f"<ListBucketResult>{_fields(KeyCount=len(entries))}{end}{''.join(entries)}</ListBucketResult>"


def keys_to_delete(document: bytes) -> list[str]:
    try:
        return [key.text or "" for key in ElementTree.fromstring(document).iterfind("{*}Object/{*}Key")]
    except ElementTree.ParseError:
        raise Refusal(400, "MalformedXML", "The list of objects cannot be read") from None


def deleted(keys: Iterable[str]) -> str:
    return f"<DeleteResult>{''.join(_element('Deleted', Key=key) for key in keys)}</DeleteResult>"


def copied(tag: str) -> str:
    return _element("CopyObjectResult", ETag=etag(tag), LastModified=_moment(time.time()))


def _moment(seconds: float) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(seconds))


def _element(name: str, **fields: object) -> str:
    return f"<{name}>{_fields(**fields)}</{name}>"


def _fields(**fields: object) -> str:
    return "".join(f"<{name}>{escape(str(value))}</{name}>" for name, value in fields.items())
