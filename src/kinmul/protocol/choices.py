"""What a view takes from its parent. It is stored beside the view's index, under its own digest."""

import msgspec

from kinmul.data.chunks import Bytes
from kinmul.errors import Refused


class Choice(msgspec.Struct, frozen=True):
    """As in a `Derivation`, for the whole cohort. Each list is as `numbers.compress` makes it."""

    rows: bytes
    columns: bytes
    swapped: bytes


def encode(choice: Choice) -> bytes:
    """JSON, with the lists in base64."""
    return msgspec.json.encode(choice)


def decode(data: Bytes) -> Choice:
    try:
        return msgspec.json.decode(data, type=Choice)
    except msgspec.DecodeError as error:
        raise Refused("bad-input", f"a view's choice cannot be read: {error!s:.200}") from None
