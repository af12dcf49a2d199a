"""Which holder is to copy which tiles next, and which tiles are lost. It has no clock and does no I/O.

A call asks one worker to copy a batch of tiles, one after another. So the calls in flight are the streams
that the store sees. There are enough to keep the store busy, and few enough that an upload, a reader's tile
or a job's input does not wait in a long queue there. That queue is one of bytes, so a large segment takes
several streams.

While a large table is computed or downloaded, its segments rest on their two holders. Copying them then would
take disk and cores from somebody who waits, for the sake of a third copy that nobody waits for.
"""

import itertools
import math
from collections import Counter, defaultdict, deque
from collections.abc import Iterable, Iterator, Sequence, Set
from dataclasses import dataclass, field

from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from kinmul.config import MIB
from kinmul.ledger.records.archive import UnarchivedTile
from kinmul.ledger.records.segments import WANTED_S
from kinmul.protocol.segments import EMPTY_TILE_DIGEST
from kinmul.protocol.tiles import Copied

BATCH_TILES, BATCH_BYTES = 16, 8 * MIB  # about a second of one stream, since a batch cannot be called back
STREAM_BYTES, WIDEST_CALL = 2 * MIB, 4  # an object takes a stream for each so many bytes, up to so many
CALLS_PER_HOLDER = 4
# A call is late after this much, plus three times its tiles' usual time. The other holder is then asked.
LATE_S, LATE_FACTOR = 1.0, 3
# A holder that has been silent for so long is given up. That costs only the time to compute its tiles again.
AWAY_S = 30.0
UNRELAYED_S = 3.0  # likewise for holders that answer, but send a tile neither to the store nor to the gateway
RETRY_S = 0.5
LOOK_S = 5.0  # between looks for a tile in the store, while no worker answers
YIELDING_SHARE = 0.25  # of the streams, for tiles that no job waits for, while a cohort is being uploaded
FAILING_SHARE = 0.25  # so many streams more may go to workers whose last call achieved nothing
RELAY = "this node's gateway"  # in place of a holder: it fetches the tile and writes it to the store
# Below this size an object costs the store more than its bytes do.
SMALL_BYTES, PACK_SEGMENTS = MIB // 4, 2048
LONGEST_REST_S = 60.0  # so that losing both holders costs little of a long job
MOST_RESTING = 1024  # segments, since each plan looks at them all


@dataclass(eq=False, slots=True)
class Entry:
    tile: UnarchivedTile
    calls: list["Call"] = field(default_factory=list)
    lacking: set[str] = field(default_factory=set)  # workers that found it neither on disk nor in the store
    stored: bool = False
    stuck: bool = False  # it rested, or nobody could be asked for it, when the calls were last planned
    rests_until: float = 0  # at the latest
    reported_lost: bool = False
    unrelayed_since: float = math.inf
    look_at: float = 0
    wanted_until: float = 0
    pack_at: float | None = None  # when it is to be packed, together with the others that wait by then


@dataclass(eq=False, slots=True)
class Call:
    holder: str
    entries: list[Entry]
    awaited: bool = False
    packed: bool = False
    only_looks: bool = False  # no worker answered, so a tile that is not in the store is not lost yet
    began: float = 0
    late_at: float = 0
    overtaken_at: float = math.inf  # of a pack: when a holder first stored a tile while it was late
    is_stuck: bool = False  # holders have gone on storing tiles, so the fault is the gateway's

    @property
    def sizes(self) -> list[float]:
        """Of its tiles, in units of `STREAM_BYTES`. A smaller one takes about as long."""
        return [max(1, entry.tile.size_bytes / STREAM_BYTES) for entry in self.entries]


class Backlog:
    """The part of the ledger's backlog that this coordinator is working on."""

    def __init__(self, streams: int) -> None:
        self.tables: dict[str, dict[int, Entry]] = {}
        self.yielding = False  # jobs need the store
        self.share = 1.0  # of the streams, for tiles that nobody waits for: see `pacing`
        self.may_rest: Set[str] = set()  # tables
        self.resting_bytes = 0  # that each holder has room for
        self.only_rests = False  # all of its segments rested when the calls were last planned
        self._streams = streams
        self._calls: set[Call] = set()
        self._planned: deque[Call] = deque()
        self._tile_s = 0.03  # the usual time to copy a tile of up to `STREAM_BYTES`
        self._hurried_until: dict[str, float] = {}
        self._answering: Set[str] = set()
        self._in_order: list[str] = []  # the same, once they are needed so
        self._listed: Set[str] = set()
        self._silent_since: dict[str, float] = {}
        self._retry_at: dict[str, float] = {}
        self._failing: set[str] = set()  # they answer, but their disk or their link to the store does not

    def add(self, tile: UnarchivedTile, pack_at: float | None = None, rests_until: float = 0) -> Entry:
        """Give `pack_at` only for a sparse table. A dense one may have equal segments, which share a file."""
        table = self.tables.setdefault(tile.table_id, {})
        known = table.get(tile.tile)
        if not known or known.tile.epoch < tile.epoch or known.tile.ledger != tile.ledger:
            # Earlier versions stored empty tiles, which share a file too.
            suits = tile.size_bytes <= SMALL_BYTES and tile.digest != EMPTY_TILE_DIGEST
            table[tile.tile] = Entry(tile, pack_at=pack_at if suits else None, rests_until=rests_until)
            return table[tile.tile]
        if known.pack_at is not None and pack_at is not None:
            known.pack_at = min(known.pack_at, pack_at)
        if known.tile.epoch == tile.epoch and len(tile.holders) > len(known.tile.holders):
            known.tile = replace(known.tile, holders=tile.holders)  # see `second_racks`
        return known

    def want(self, tiles: Sequence[UnarchivedTile], now: float) -> None:
        """Puts these tiles first, and their table next. A reader's gateway may reach only the store."""
        for tile in tiles:
            self.add(tile).wanted_until = now + WANTED_S
        self.hurry({tile.table_id for tile in tiles}, now)

    def hurry(self, table_ids: Iterable[str], now: float) -> None:
        self._hurried_until |= dict.fromkeys(table_ids, now + WANTED_S)

    @property
    def is_hurried(self) -> bool:
        """Whether a job or a reader waits for one of the tables."""
        return bool(self._hurried_until)

    @property
    def is_held_back(self) -> bool:
        """Whether calls wait for a stream."""
        return bool(self._planned)

    def keep_only(self, table_ids: Set[str], now: float) -> None:
        self._hurried_until = {each: until for each, until in self._hurried_until.items() if until > now}
        for table_id in self.tables.keys() - table_ids - self._hurried_until.keys():
            del self.tables[table_id]

    def drop(self, table_ids: Set[str]) -> None:
        """For tables that need no archiving any more, as when they are deleted."""
        self.tables = {name: table for name, table in self.tables.items() if name not in table_ids}
        self._planned = deque(each for each in self._planned if each.entries[0].tile.table_id in self.tables)

    def forget(self, entries: Iterable[Entry]) -> None:
        for entry in entries:
            table = self.tables.get(entry.tile.table_id, {})
            if table.get(entry.tile.tile) is entry:
                del table[entry.tile.tile]

    def see_pool(self, listed: Set[str], answering: Set[str], now: float) -> None:
        """While next to nobody answers, the fault may be this coordinator's, so silence does not count."""
        self._listed, self._answering, self._in_order = listed, answering, []
        before = self._silent_since if len(answering) >= 2 else {}
        self._silent_since = {name: before.get(name, now) for name in listed - answering}

    def plan(self, now: float) -> list[Entry]:
        """Plans the next calls afresh. Returns the tiles that have to be computed again."""
        late = {call.holder for call in self._calls if now > call.late_at} - {RELAY}
        if self._failing_calls() >= FAILING_SHARE * self._streams:
            late |= self._failing
        wanted_first: list[tuple[Entry, str]] = []
        others: list[tuple[Entry, str]] = []
        lost, to_pack = [], defaultdict[str, list[Entry]](list)
        resting, can_pack = self._resting(now), not any(call.is_stuck for call in self._calls)
        self.only_rests = 0 < len(resting) == sum(map(len, self.tables.values()))
        for entry in self._in_turn(now):
            wanted = entry.wanted_until > now
            if entry.stored or any(now < call.late_at for call in entry.calls):
                continue
            if entry in resting:
                entry.stuck = True
                continue
            if not can_pack:
                entry.pack_at = None
            if entry.pack_at is not None and not wanted:
                to_pack[entry.tile.table_id] += [] if entry.calls else [entry]
                continue
            holders = self._sources(entry, now)
            entry.stuck = not holders
            if holder := self._choose(entry, holders, late, now):
                (wanted_first if wanted else others).append((entry, holder))
            elif not holders and not entry.reported_lost and self._is_lost(entry, now):
                lost.append(entry)
        self._planned = deque(self._batches(wanted_first))
        self._planned += (call for entries in to_pack.values() for call in self._packs(entries, now))
        self._planned += self._batches(others)
        return lost

    def start(self, now: float) -> list[Call]:
        """The planned calls for which there is a stream now."""
        counted = [call for call in self._calls if call.holder in self._answering or call.holder == RELAY]
        sound = [call for call in counted if call.holder not in self._failing]
        streams, failing = sum(self._streams_of(call, now) for call in sound), self._failing_calls()
        at_holder = Counter(call.holder for call in counted)
        # Late calls do not count towards a smaller share, or one slow holder could take all of that.
        late = sum(self._streams_of(call, now) for call in sound if now > call.late_at)
        started, passed = [], []
        while self._planned and streams < self._streams:
            call = self._planned.popleft()
            call.awaited = self._is_hurried(call, now)
            most = self._streams * (YIELDING_SHARE if self.yielding and not call.awaited else 1)
            paced = self._streams if call.awaited else max(2 * WIDEST_CALL, self._streams * self.share)
            # Late writes may all be waiting at one slow disk, so they make room for only so many others.
            is_full = streams >= min(self._streams, 2 * paced, min(most, paced) + late)
            is_failing = call.holder in self._failing
            if (
                is_full
                or at_holder[call.holder] >= CALLS_PER_HOLDER
                or (is_failing and failing >= FAILING_SHARE * self._streams)
            ):
                passed.append(call)
                if is_full and not (call.packed or call.awaited):
                    break  # none of the rest is more urgent
            elif self._begin(call, now):
                failing += is_failing
                streams += 0 if is_failing else self._streams_of(call, now)
                at_holder[call.holder] += 1
                started.append(call)
        self._planned.extendleft(reversed(passed))
        return started

    def ended(self, call: Call, answer: Copied, now: float) -> None:
        self._calls.remove(call)
        for entry in call.entries:
            entry.calls.remove(call)
        start = 0
        for entry in map(call.entries.__getitem__, answer.stored):
            if answer.pack and not entry.stored:
                entry.tile = replace(entry.tile, pack=answer.pack, start=start)
            entry.stored, start = True, start + entry.tile.size_bytes
        for entry in map(call.entries.__getitem__, answer.lacking):
            if call.packed:
                entry.pack_at = None  # its holders are asked one by one, which shows whether it is lost
            elif call.only_looks:
                entry.look_at = now + LOOK_S
            elif call.holder == RELAY:
                self._relay_failed(entry, now)
            else:
                entry.lacking.add(call.holder)
        if answer.stored and call.holder != RELAY:
            self._overtake_late_packs(now)
        if answer.stored or answer.lacking or answer.no_room:
            self._failing.discard(call.holder)
        elif call.holder != RELAY:
            self._failing.add(call.holder)
        if answer.no_room or answer.unavailable:
            self._retry_at[call.holder] = now + RETRY_S
        elif answer.stored and not call.packed:  # capped, or one pause would put off all hedges as long again
            size = sum(map(call.sizes.__getitem__, answer.stored))
            took_s = min((now - call.began) / size, 4 * self._tile_s + 0.01)
            self._tile_s += (took_s - self._tile_s) / 8

    def _resting(self, now: float) -> set[Entry]:
        """The segments that are left on their holders for now. One that has lost a copy is not among them."""
        resting, taken = set[Entry](), Counter[str]()
        tables = [name for name in self.tables if name in self.may_rest]
        for table_id in (name for name in tables if self._hurried_until.get(name, 0) <= now):
            for entry in self.tables[table_id].values():
                tile = entry.tile
                if now >= entry.rests_until or tile.awaited or entry.stored or entry.calls or entry.lacking:
                    continue
                has_room = all(taken[name] + tile.size_bytes <= self.resting_bytes for name in tile.holders)
                if has_room and self._answering >= set(tile.holders) and len(resting) < MOST_RESTING:
                    resting.add(entry)
                    taken.update(dict.fromkeys(tile.holders, tile.size_bytes))
        return resting

    def _overtake_late_packs(self, now: float) -> None:
        """Notes that a holder has stored a tile. A pack that only waits for the store stays a pack."""
        for pack in (call for call in self._calls if call.packed and now > call.late_at):
            pack.overtaken_at = min(pack.overtaken_at, now)
            pack.is_stuck = now >= pack.overtaken_at + UNRELAYED_S

    def _relay_failed(self, entry: Entry, now: float) -> None:
        """Holders that keep sending the tile neither to the store nor here are taken to lack it."""
        self._retry_at[RELAY] = now + RETRY_S
        entry.unrelayed_since = min(entry.unrelayed_since, now)
        if now - entry.unrelayed_since >= UNRELAYED_S:
            entry.lacking |= {RELAY, *self._failing.intersection(self._answering, entry.tile.holders)}

    def _is_hurried(self, call: Call, now: float) -> bool:
        return self._hurried_until.get(call.entries[0].tile.table_id, 0) > now

    def _streams_of(self, call: Call, now: float) -> int:
        """What somebody waits for may fill the store's queue."""
        if self._is_hurried(call, now):
            return 1
        return min(WIDEST_CALL, round(max(call.sizes)))

    def _failing_calls(self) -> int:
        failing = self._failing.intersection(self._answering)
        return sum(call.holder in failing for call in self._calls)

    def _in_turn(self, now: float) -> Iterator[Entry]:
        """Tables take turns, so that a small one does not wait behind a large one."""
        for first in (True, False):
            tables = [
                table.values()
                for table_id, table in self.tables.items()
                if (self._hurried_until.get(table_id, 0) > now) == first
            ]
            yield from filter(None, itertools.chain.from_iterable(itertools.zip_longest(*tables)))

    def _sources(self, entry: Entry, now: float) -> list[str]:
        """Once its holders are given up, any worker can look whether one left the tile in the store.

        While no worker answers, this coordinator looks.
        """
        if not self._answering:
            return [RELAY] if now >= entry.look_at else []
        holders = [
            name for name in entry.tile.holders if name in self._answering and name not in entry.lacking
        ]
        if not (holders or entry.lacking) and self._are_given_up(entry, now):
            holders = self._lookers(entry)
        return [*holders, RELAY] if holders and self._failing.issuperset(holders) else holders

    def _lookers(self, entry: Entry) -> list[str]:
        """Two for each holder that is gone, so that the tiles of a lost rack are looked for side by side."""
        names = self._in_order = self._in_order or sorted(self._answering)
        at = xxh3_64_intdigest("".join(entry.tile.holders[:1]).encode()) % max(1, len(names) - 1)
        return names[at : at + 2]

    def _choose(self, entry: Entry, holders: list[str], late: Set[str], now: float) -> str | None:
        """Every coordinator prefers the first holder, so that one worker sends the tile, and only once."""
        asked = {call.holder for call in entry.calls}
        free = [name for name in holders if name not in asked and self._retry_at.get(name, 0) <= now]
        return min(free, key=late.__contains__, default=None)

    def _is_lost(self, entry: Entry, now: float) -> bool:
        return bool(entry.lacking) and self._are_given_up(entry, now)

    def _are_given_up(self, entry: Entry, now: float) -> bool:
        return all(
            name in entry.lacking
            or name not in self._listed
            or now - self._silent_since.get(name, now) >= AWAY_S
            for name in entry.tile.holders
        )

    def _batches(self, chosen: list[tuple[Entry, str]]) -> Iterator[Call]:
        """Batches shrink with the backlog, so that all streams are busy until its end.

        Small tiles go together all the same, since a call costs more than they do.
        """
        most = min(BATCH_TILES, len(chosen) // (2 * self._streams))
        filling: dict[str, Call] = {}
        for entry, holder in chosen:
            call, size = filling.get(holder), max(1, entry.tile.size_bytes)
            fewest = min(BATCH_TILES, SMALL_BYTES // size)
            if call and len(call.entries) < max(fewest, min(most, BATCH_BYTES // size)):
                call.entries.append(entry)
            else:
                filling[holder] = Call(holder, [entry])
                yield filling[holder]

    def _packs(self, entries: list[Entry], now: float) -> Iterator[Call]:
        """All of a table's small segments go as soon as one of them is due."""
        if self._retry_at.get(RELAY, 0) > now or not any((each.pack_at or 0) <= now for each in entries):
            return
        while entries:
            sizes = itertools.accumulate(each.tile.size_bytes for each in entries[:PACK_SEGMENTS])
            count = sum(size <= BATCH_BYTES for size in sizes)
            yield Call(RELAY, entries[:count], packed=True)
            entries = entries[count:]

    def _begin(self, call: Call, now: float) -> bool:
        call.entries = [entry for entry in call.entries if not entry.stored]
        if not call.entries:
            return False
        call.only_looks = not self._answering
        call.began, call.late_at = now, now + LATE_S + LATE_FACTOR * self._tile_s * sum(call.sizes)
        self._calls.add(call)
        for entry in call.entries:
            entry.calls.append(call)
        return True
