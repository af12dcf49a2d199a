"""Guards the files that say which transactions committed, and which of several changed a row.

They have no checksums. But what had ended when the last checkpoint began is settled: it is synced and never
changes again, so a copy of it is a witness. What is not copied yet is compared with the write-ahead log.
Nothing later proves anything, even if it was once synced, since a replay blanks those blocks and refills them
only in memory. The layouts are those of PostgreSQL's clog.c and multixact.c.
"""

import base64
import contextlib
import os
import re
import zlib
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from kinmul import disks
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


@dataclass(frozen=True)
class _Segment:
    """One of the files, with what its witnesses know."""

    log: _Log
    path: Path
    whole: bytes
    copy_path: Path
    saved: bytes  # the copy. One of version 0.3.0, or of another node, may go beyond what is settled here
    lost_commits: set[int]  # that the write-ahead log has

    @property
    def is_lost(self) -> bool:
        """A crash leaves a few settled transactions without a status, but never a block's 32,768."""
        copy, content = self.log.settled(self.path, self.saved), self.log.settled(self.path, self.whole)
        has_a_blank_block = self.log.folder == _STATUS and BLANK in content[len(self.saved) :]
        return _has_changed(copy, content) or has_a_blank_block or bool(self.lost_commits)

    def save(self, whole: bytes) -> None:
        if (content := self.log.settled(self.path, whole)) != self.saved:
            with contextlib.suppress(OSError):  # on a full disk, the former copy stays the witness
                for folder in (self.copy_path.parent.parent, self.copy_path.parent):
                    folder.mkdir(0o700, exist_ok=True)  # but never a data folder that is gone
                write_private(self.copy_path, base64.b64encode(zlib.compress(content)).decode())


def examine(server: Server) -> set[str]:
    """Returns what these files have lost, and brings the copies of the sound ones up to date."""
    if not (checkpoint := server.last_checkpoint()).redo:
        return {f"{server.data / 'global' / 'pg_control'} is blank"}
    losses = set()
    for segment in _read(server, checkpoint):
        if segment.is_lost:
            losses.add(f"{segment.path} has lost the outcome of some of the ledger's transactions")
        else:
            segment.save(segment.whole)
    return losses


def mend(server: Server) -> None:
    """Puts back what the witnesses know, and takes the rest as it is. PostgreSQL must not be running."""
    for segment in _read(server, server.last_checkpoint()):
        if segment.is_lost:
            copy = segment.log.settled(segment.path, segment.saved).ljust(_SEGMENT, b"\0")
            pairs = zip(copy, segment.whole.ljust(_SEGMENT, b"\0"), strict=False)
            mended = bytearray(known or found for known, found in pairs)
            for number in segment.lost_commits:
                at, shift = number // 4 % _SEGMENT, 2 * (number % 4)
                mended[at] = mended[at] & ~(3 << shift) | _COMMITTED << shift
            with open(
                os.open(segment.path, os.O_WRONLY | os.O_CREAT, 0o600), "wb"
            ) as file:  # not emptied first
                file.write(mended)
            disks.sync(segment.path, segment.path.parent)
            segment.save(bytes(mended))


def _read(server: Server, checkpoint: Checkpoint) -> Iterator[_Segment]:
    next_transaction = wal.next_transaction(server, checkpoint)
    for log in _logs(checkpoint, next_transaction):
        folder, copies = server.data / log.folder, server.data / _COPIES / Path(log.folder).name
        present = _segments(folder)
        for path in (folder / name for name in present | _segments(copies)):
            if path.name not in present and any(log.age(folder / name) < log.age(path) for name in present):
                (copies / path.name).unlink(missing_ok=True)  # PostgreSQL removes the oldest ones
                continue
            saved, whole = _read_copy(copies / path.name), path.read_bytes() if path.name in present else b""
            doubtful: set[int] = set()
            if log.folder == _STATUS:
                copied = min(len(saved), len(log.settled(path, whole)))
                doubtful = _not_committed(path, whole, max(0, copied - 1), next_transaction)
            yield _Segment(
                log, path, whole, copies / path.name, saved, wal.committed(server, doubtful, checkpoint)
            )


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
