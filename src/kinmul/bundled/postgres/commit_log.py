"""Guards the files that say which transactions committed, and which of several changed a row.

They have no checksums. But what had ended by the last checkpoint is settled: it is synced and never changes
again, so a copy of it is a witness. What is not copied yet is compared with the write-ahead log. The layouts
are those of PostgreSQL's clog.c and multixact.c.
"""

import base64
import re
import zlib
from dataclasses import dataclass
from pathlib import Path

from kinmul.bundled.postgres import wal
from kinmul.bundled.postgres.blocks import BLANK, BLOCK
from kinmul.bundled.postgres.server import Checkpoint, Server
from kinmul.supervision.private_files import write_private

_COPIES = "kinmul.commit_log"  # a folder within the data
_SEGMENT = 32 * BLOCK
_STATUS = "pg_xact"  # two bits for each transaction: 0 unless it has ended, and 1 if it committed
_COMMITTED = 1
_ALL_ENDED = bytes(byte for byte in range(256) if all(byte >> shift & 3 in (1, 2) for shift in (0, 2, 4, 6)))
_GROUP, _GROUPS_A_BLOCK = 20, 409  # four members of multixacts: a byte of each, and then a word of each


@dataclass(frozen=True)
class _Log:
    """A folder of numbered segments, which form a ring since the transactions' numbers wrap around."""

    folder: str
    ring_bytes: int
    settled_bytes: int
    mask: bytes  # the bits that are settled in the next few bytes

    def age(self, segment: Path) -> int:
        """0 for the segment in which the settled part ends, and less for a later one."""
        ring = -(-self.ring_bytes // _SEGMENT)
        return (self.settled_bytes // _SEGMENT - int(segment.name, 16) + ring // 2) % ring - ring // 2

    def settled(self, segment: Path, content: bytes) -> bytes:
        """The part of that content which never changes again. What is cut off counts as zeros."""
        content, end = content.ljust(_SEGMENT, b"\0"), self.settled_bytes % _SEGMENT
        if age := self.age(segment):
            return content if age > 0 else b""
        return content[:end] + bytes(
            byte & bits for byte, bits in zip(content[end:], self.mask, strict=False)
        )


def examine(server: Server) -> str | None:
    """What these files have lost, if anything. Otherwise their copies are brought up to date."""
    checkpoint = server.last_checkpoint()
    if not checkpoint.redo:
        return f"{server.data / 'global' / 'pg_control'} is blank"
    new_copies = {}
    for log in _logs(checkpoint):
        folder, copies = server.data / log.folder, server.data / _COPIES / Path(log.folder).name
        present = _segments(folder)
        for segment in (folder / name for name in present | _segments(copies)):
            if segment.name not in present and any(log.age(folder / n) < log.age(segment) for n in present):
                (copies / segment.name).unlink(missing_ok=True)  # PostgreSQL removes the oldest ones
                continue
            copy = log.settled(segment, _read_copy(copies / segment.name))
            content = log.settled(segment, whole := segment.read_bytes() if segment.name in present else b"")
            if _has_changed(copy, content) or (
                log.folder == _STATUS and _lacks_commits(server, checkpoint, segment, copy, whole)
            ):
                return f"{segment} has lost the outcome of some of the ledger's transactions"
            if content != copy:
                new_copies[copies / segment.name] = content
    for path, content in new_copies.items():
        for folder in (path.parent.parent, path.parent):  # but never a data folder that is gone
            folder.mkdir(0o700, exist_ok=True)
        write_private(path, base64.b64encode(zlib.compress(content)).decode())
    return None


def _status_before(transaction: int) -> _Log:
    return _Log(_STATUS, 2**32 // 4, transaction // 4, bytes([4 ** (transaction % 4) - 1]))


def _logs(checkpoint: Checkpoint) -> list[_Log]:
    def members_before(number: int) -> int:
        block, group = divmod(number // 4, _GROUPS_A_BLOCK)
        return block * BLOCK + group * _GROUP

    last_members = b"\xff" * (checkpoint.next_member % 4)
    return [
        _status_before(checkpoint.oldest_transaction),
        _Log("pg_multixact/offsets", 2**32 * 4, checkpoint.next_multixact * 4, b"\0"),
        _Log(
            "pg_multixact/members",
            members_before(2**32),
            members_before(checkpoint.next_member),
            last_members.ljust(4, b"\0") + last_members * 4 + b"\0",
        ),
    ]


def _segments(folder: Path) -> set[str]:
    return {file.name for file in folder.glob("*") if re.fullmatch("[0-9A-F]{4,5}", file.name)}


def _read_copy(path: Path) -> bytes:
    """A copy that is damaged itself is no witness."""
    try:
        return zlib.decompress(base64.b64decode(path.read_bytes()))
    except (FileNotFoundError, ValueError, zlib.error):
        return b""


def _has_changed(copy: bytes, content: bytes) -> bool:
    """Zeros may have been filled in since the copy was made, also within its last byte."""
    if content.startswith(copy := copy.rstrip(b"\0")):
        return False
    differs = any(before and before != now for before, now in zip(copy[:-1], content, strict=False))
    return differs or bool(copy[-1] & ~content[len(copy) - 1])


def _lacks_commits(server: Server, checkpoint: Checkpoint, segment: Path, copy: bytes, whole: bytes) -> bool:
    """Judges what has no copy yet. A crash leaves a few transactions without a status, not 32,768."""
    content = _status_before(checkpoint.next_transaction).settled(segment, whole)
    copied = max(0, len(copy.rstrip(b"\0")) - 1)
    if BLANK in content[copied:]:
        return True
    first = int(segment.name, 16) * _SEGMENT * 4
    doubtful = {
        first + 4 * at + place
        for at in range(copied, len(content))
        if content[at] not in _ALL_ENDED
        for place in range(4)
        if content[at] >> 2 * place & 3 != _COMMITTED
    } - set(range(checkpoint.next_transaction, checkpoint.next_transaction + 4))
    return bool(doubtful and doubtful & wal.last_commits(server, checkpoint))
