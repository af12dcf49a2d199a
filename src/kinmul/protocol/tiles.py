"""Checked tiles, which lie on the workers' disks until they are archived."""

import msgspec


class VerifiedTile(msgspec.Struct, frozen=True):
    """A checked segment. `protocol/segments.py` has its format."""

    tile: int  # its first, which names it
    digest: str  # BLAKE3 of the stored bytes
    size: int
    entries_hash: str  # a recomputed tile must match this, even if it compresses differently
    holders: tuple[str, ...]  # the workers that have synced it: its maker, and then its checkers
    decoded: bool = False  # from other replies, and not multiplied directly
    repeated: bool = False  # it took a second attempt at multiplying
    following: tuple[int, ...] = ()  # its other tiles
    index: bytes = b""


class Holding(msgspec.Struct, frozen=True):
    """A worker has tiles of this job. It numbers all that it writes, and `newest` is the job's highest."""

    job: str
    newest: int
    # At most the lowest that wrote one of them. It is 0 if one is from before a restart, or if one is a copy
    # from another rack and the worker lacks room. The job's owner then says which to `keep`.
    epoch: int = 0


class Release(msgspec.Struct, frozen=True):
    """Tiles that a worker need no longer keep: those with these digests, and all up to this number.

    Tiles of a repair that began after the ledger was asked have a higher number and `epoch`, and stay.
    An owner also names the `tasks` of its `epoch` that it has abandoned. Their tiles go unless another task
    wrote the same bytes. With `keep`, it abandons all that earlier epochs or an earlier process wrote, except
    those digests. So it does with copies from another rack, but only up to a number that the worker had
    reported before `keep` was drawn up.
    """

    job: str
    digests: tuple[str, ...] = ()
    up_to: int = 0
    epoch: int = 0
    tasks: tuple[int, ...] = ()
    keep: tuple[str, ...] | None = None
    copies_up_to: int = 0


class Copy(msgspec.Struct, frozen=True):
    """Copy these tiles to the store, in this order."""

    tiles: tuple[tuple[str, str, int], ...]  # job, digest, and the epoch that committed it
    awaited: bool = False  # by a reader, a job or a shutdown, so it yields to nobody


class Copied(msgspec.Struct, frozen=True):
    """Positions in the request. A tile that is in neither list may be asked for again."""

    stored: tuple[int, ...] = ()
    lacking: tuple[int, ...] = ()  # neither this worker nor the store has a sound copy
    no_room: str = ""
    unavailable: str = ""
    pack: str = ""  # the digest of the one object that has all the stored ones, end to end


class TileAt(msgspec.Struct, frozen=True):
    digest: str
    rows: tuple[int, int]  # its first sample of A, and the one after its last
    columns: tuple[int, int]
    size: int
    segment: tuple[str, int]  # the digest of its file on a worker, and where it begins in that
    object: tuple[str, int]  # the same in the store
    source: str = ""  # the table under whose prefix that lies, if it is another


class Select(msgspec.Struct, frozen=True):
    """Find the entries of at least `minimum` in these tiles, which lie on this worker or in the store."""

    table: str
    tile_shape: tuple[int, int]
    markers: int
    minimum: int
    tiles: tuple[TileAt, ...]
    receipts: bool = False  # see protocol/receipts.py
