"""Guards the files that say which transactions committed, and which of several changed a row.

They have no checksums. But what had ended when the last checkpoint began is settled: it is synced and never
changes again, so a copy of it is a witness. What is not copied yet is compared with the write-ahead log.
Nothing later proves anything, even if it was once synced, since a replay blanks those blocks and refills them
only in memory. The layouts are those of PostgreSQL's clog.c and multixact.c.
"""

import base64
import contextlib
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


def examine(server: Server) -> set[str]:
    """Returns what these files have lost, and brings the copies of the sound ones up to date."""
    checkpoint = server.last_checkpoint()
    if not checkpoint.redo:
        return {f"{server.data / 'global' / 'pg_control'} is blank"}
    next_transaction, losses = wal.next_transaction(server, checkpoint), set()
    for log in _logs(checkpoint, next_transaction):
        folder, copies = server.data / log.folder, server.data / _COPIES / Path(log.folder).name
        present = _segments(folder)
        for segment in (folder / name for name in present | _segments(copies)):
            if segment.name not in present and any(log.age(folder / n) < log.age(segment) for n in present):
                (copies / segment.name).unlink(missing_ok=True)  # PostgreSQL removes the oldest ones
                continue
            saved = _read_copy(copies / segment.name)
            whole = segment.read_bytes() if segment.name in present else b""
            copy, content = log.settled(segment, saved), log.settled(segment, whole)
            is_lost = _has_changed(copy, content)
            if log.folder == _STATUS and not is_lost:
                copied = max(0, len(copy.rstrip(b"\0")) - 1)
                unfinished = _not_committed(segment, whole, copied, next_transaction)
                # A crash leaves a few settled transactions without a status, but never a block's 32,768.
                is_lost = BLANK in content[copied:] or wal.has_a_commit_of(server, unfinished, checkpoint)
            if is_lost:
                losses.add(f"{segment} has lost the outcome of some of the ledger's transactions")
            elif content != saved:
                _write_copy(copies / segment.name, content)
    return losses


def _status_before(transaction: int) -> _Log:
    return _Log(_STATUS, 2**32 // 4, transaction // 4, bytes([4 ** (transaction % 4) - 1]))


def _logs(checkpoint: Checkpoint, next_transaction: int) -> list[_Log]:
    def members_before(number: int) -> int:
        block, group = divmod(number // 4, _GROUPS_A_BLOCK)
        return block * BLOCK + group * _GROUP

    last_members = b"\xff" * (checkpoint.next_member % 4)
    return [
        _status_before(checkpoint.oldest_running or next_transaction),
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


def _write_copy(path: Path, content: bytes) -> None:
    with contextlib.suppress(OSError):  # on a full disk, the former copy stays the witness
        for folder in (path.parent.parent, path.parent):  # but never a data folder that is gone
            folder.mkdir(0o700, exist_ok=True)
        write_private(path, base64.b64encode(zlib.compress(content)).decode())


def _has_changed(copy: bytes, content: bytes) -> bool:
    """Zeros may have been filled in since the copy was made, also within its last byte."""
    if content.startswith(copy := copy.rstrip(b"\0")):
        return False
    differs = any(before and before != now for before, now in zip(copy[:-1], content, strict=False))
    return differs or bool(copy[-1] & ~content[len(copy) - 1])


def _not_committed(segment: Path, whole: bytes, start: int, next_transaction: int) -> set[int]:
    """Returns the transactions that had begun and may have lost their commit, from the byte `start` on."""
    content = _status_before(next_transaction).settled(segment, whole)
    first = int(segment.name, 16) * _SEGMENT * 4
    return {
        first + 4 * at + place
        for at in range(start, len(content))
        if content[at] not in _ALL_ENDED
        for place in range(4)
        if content[at] >> 2 * place & 3 != _COMMITTED
    } - set(range(next_transaction, next_transaction + 4))
