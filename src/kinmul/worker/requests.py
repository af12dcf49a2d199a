"""What workers ask of each other over their lanes."""

import msgspec

from kinmul.mesh.messages import Call
from kinmul.scheduling.replies import Piece, Tag
from kinmul.scheduling.spreading import Route


class WantChunk(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """Answered with the chunk's bytes, or with one of the two words below."""

    asker: str
    cohort: str
    digest: str
    route: Route


COMING = b""  # ask again
FAILED = b"\0" * 8 + b"failed"


class WantPiece(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """Answered with a list of pieces, which is empty if the reply is gone."""

    tag: Tag


encode = msgspec.msgpack.Encoder().encode
decode_request = msgspec.msgpack.Decoder(WantChunk | WantPiece | Call).decode
decode_pieces = msgspec.msgpack.Decoder(list[Piece]).decode
