"""Turns a call into statements that PostgreSQL plans once, since planning costs it far more than running.

A call stays one message, of `EXECUTE`s. Each placeholder becomes a parameter of the type that its literal
has, so the call means what it would as plain text. See journal/what-a-tiny-job-costs.md.
"""

import re
from collections.abc import Iterator, Mapping
from functools import lru_cache
from typing import NamedTuple

# These values switch parts of a query off, which the planner must see. So each gets a plan of its own.
_SWITCHES = {b"NULL", b"true", b"false", b"0"}

_NAME = re.compile(rb"%\((\w+)\)s")
_STATEMENT = re.compile(rb"(?:'[^']*'|--[^\n]*|[^;])+")
_CAN_BE_PREPARED = re.compile(rb"\s*(SELECT|WITH|INSERT|UPDATE|DELETE)\b")
_TESTED_FOR_NULL = re.compile(
    rb"(\(|\b(?:AND|OR|WHEN|WHERE)\s+)%\((\w+)\)s(?:::[\w\[\]]+)?(?= IS (?:NOT )?NULL)"
)


class Statement(NamedTuple):
    text: bytes  # as it was written
    definition: bytes | None  # what follows `PREPARE name`, if it is of a kind that can be prepared
    arguments: bytes  # what follows `EXECUTE name`, with placeholders


@lru_cache(1024)
def names_in(sql: str) -> list[tuple[str, bytes]]:
    """The names of its placeholders, each also as bytes."""
    return [(name.decode(), name) for name in dict.fromkeys(_NAME.findall(sql.encode()))]


def kind_of(literal: bytes) -> bytes:
    """The type that PostgreSQL gives this literal of psycopg's, or the literal itself if it is a switch."""
    if literal.endswith(b"'"):
        return b"unknown"
    if literal in _SWITCHES:
        return literal
    if b"'" in literal:
        return literal.rpartition(b"'::")[2]
    bits = int(literal).bit_length() if literal.lstrip(b" -").isdigit() else 64
    return b"integer" if bits < 32 else b"bigint" if bits < 64 else b"numeric"


def split(sql: str, kinds: Mapping[bytes, bytes]) -> Iterator[Statement]:
    """The statements of a call whose values are of these kinds."""
    for text in _STATEMENT.findall(sql.encode()):
        if _CAN_BE_PREPARED.match(text):
            yield _with_parameters(text, kinds)
        elif text.strip():
            yield Statement(text, None, b"")


def _with_parameters(text: bytes, kinds: Mapping[bytes, bytes]) -> Statement:
    used: list[bytes] = []

    def known_null(found: re.Match[bytes]) -> bytes:
        return found[1] + (b"NULL" if kinds[found[2]] == b"NULL" else b"0")

    def parameter(found: re.Match[bytes]) -> bytes:
        if kinds[found[1]] in _SWITCHES:
            return kinds[found[1]]
        used.append(found[1])  # again each time, since a string takes its type from where it stands
        return b"$%d" % len(used)

    body = _NAME.sub(parameter, _TESTED_FOR_NULL.sub(known_null, text)).replace(b"%%", b"%")
    if not used:
        return Statement(text, b" AS " + body, b"")
    types, arguments = (kinds[name] for name in used), (b"%(" + name + b")s" for name in used)
    return Statement(text, b"(%s) AS %s" % (b",".join(types), body), b"(%s)" % b",".join(arguments))
