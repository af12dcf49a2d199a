"""Which workers a job does without, because fetches between them and others go unanswered.

The coordinator hears both ends of such a link, and cannot tell which is at fault. It does not have to. If one
end of every failed link is left out, those that remain can work together, or else show another link to fail.
So the choice is made afresh from all failures so far, and a wrong guess is undone by the next of them.

A link that is merely full fails now and then too. So while the job gets on, each failed link is probed, and
one that carries a sample is used again.

It is no verdict. Nobody is quarantined, and a machine that is left out still counts as one of the pool's.
"""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence

from kinmul.planning.pool import WorkerView
from kinmul.protocol.tasks import Outcome, Probe
from kinmul.scheduling.state import STRIKES, JobState, Run, Slot, TileState

# Failures are forgotten after this long, so that a mended link is used again. It doubles each time.
FIRST_MEMORY_S, LONGEST_MEMORY_S = 60.0, 960.0
RETRY_S = 0.5  # before a probe. It doubles each time that a link which has passed one fails again

Link = tuple[Slot, Slot]  # who fetches, and from whom
Worker = Slot | WorkerView


class Links:
    def __init__(self, state: JobState) -> None:
        self._state = state
        self._failures: Counter[Link] = Counter()
        self._memory_s, self._forget_at = FIRST_MEMORY_S, math.inf
        self._known = 0, 0  # the tiles that were left and the links that had failed, when that time was set
        self._proven: set[Slot] = set()  # have reached another machine since a link first failed
        self._wanted: set[Slot] = set()  # were left out while a dispute could not be settled
        self._retry_at: dict[Link, float] = {}
        self._passed: Counter[Link] = Counter()  # probes, since it last carried a reply
        self._probes: dict[Slot, Probe] = {}
        self._probed_with = state.tiles_left, state.now
        self.changed = False  # since `cut_off` was last asked

    @property
    def failing(self) -> int:
        return len(self._failures)

    def failed(self, fetch: Run, source: Slot) -> None:
        """It says nothing about the link if either worker has been away meanwhile."""
        link, began = (fetch.slot, source), self._state.now if fetch.since is None else fetch.since
        if fetch.slot is not source and all(slot.answers and slot.back_at <= began for slot in link):
            if not self._failures:
                self._remember()
                self._proven.clear()
            self._failures[link] += 1
            self._retry_at[link] = self._state.now + RETRY_S * 2 ** self._passed[link]
            self.changed = True
            self._state.obstacle = f"the network: {fetch.slot.name} gets no answer from {source.name}"

    def worked(self, reader: Slot, sources: Iterable[Slot]) -> None:
        for source in sources if self._failures or self._passed else ():
            self._forget([(reader, source)])
            self._passed.pop((reader, source), None)
            if self._state.domain(reader) != self._state.domain(source):
                self._proven |= {reader, source}

    def retry(self) -> None:
        """Only after progress, so that links which pass probes and carry no reply cannot stop a job."""
        state, (tiles_left, probed_at) = self._state, self._probed_with
        if state.tiles_left == tiles_left or state.now < probed_at + RETRY_S:
            return
        self._probed_with = state.tiles_left, state.now
        sources = defaultdict[Slot, list[int]](list)
        for reader, source in self._failures:
            if self._retry_at[reader, source] <= state.now:
                sources[reader].append(source.index)
        for reader, indices in sources.items():
            if not reader.probe and state.has_room_for_tile_task(reader):
                self._probes[reader] = reader.probe = Probe(state.next_id(), tuple(indices))
                state.instructions.send.add(reader.name)

    def retried(self, reader: Slot, outcome: Outcome) -> bool:
        """False if that probe was one of `probing`'s."""
        if self._probes.pop(reader, None) is not reader.probe:
            return False
        passed = [link for link in self._failures if link[0] is reader and link[1].index in outcome.used]
        self._passed.update(passed)
        self._forget(passed)
        reader.probe = None
        return True

    def explained_by(self, down: Slot) -> None:
        self._forget([link for link in self._failures if down in link])
        self.changed |= bool(self._failures)  # those that were left out may now be needed

    def expire(self) -> None:
        """But not in the middle of the search: while no tile is done, and further links turn out to fail."""
        if self._failures and self._state.now >= self._forget_at:
            tiles_left, links = self._known
            if tiles_left == self._state.tiles_left and links < len(self._failures):
                self._remember()
            else:
                # Two machines that differ need a third, so next time the other ends are left out.
                tiles = (tile for stripe in self._state.stripes for tile in stripe.tiles.values())
                stuck = tiles_left == self._state.tiles_left
                stuck = stuck and any(tile.state is TileState.DISPUTED for tile in tiles)
                self._wanted = {slot for slot in self._state.slots if stuck and slot.cut_off}
                self._forget(list(self._failures))
                self._memory_s = min(2 * self._memory_s, LONGEST_MEMORY_S)

    def cut_off(self, workers: Sequence[Worker], left_out: set[str]) -> set[str]:
        """The names of those to do without, beginning with the `left_out` of `probing`.

        It takes two machines to check a tile, so two always remain.
        """
        self.changed = False
        if not (left_out and self._on_two_machines(workers, left_out)):
            left_out = set()
        workers = [worker for worker in workers if worker.name not in left_out]
        avoided = self._ends(left_out, kept=())
        if avoided and not self._on_two_machines(workers, avoided):
            if not (pair := self._sound_pair(workers)):
                return left_out
            avoided = self._ends(left_out, kept=pair)
        return left_out | (self._with_neighbours(workers, avoided) if avoided else avoided)

    def _remember(self) -> None:
        self._forget_at = self._state.now + self._memory_s
        self._known = self._state.tiles_left, len(self._failures)

    def _forget(self, links: list[Link]) -> None:
        for link in links:
            self.changed |= bool(self._failures.pop(link, 0))

    def _ends(self, left_out: set[str], kept: Sequence[str]) -> set[str]:
        """An end of each link that keeps failing, beginning with the workers that explain the most."""
        domain, ends = self._state.domain, set[str]()
        left = {link: n for link, n in self._failures.items() if not {s.name for s in link} & left_out}
        while True:
            own, of_machine = Counter[Slot](), Counter[str]()
            far_ends: dict[str, set[str]] = defaultdict(set)
            for (reader, source), count in left.items():
                for one, other in (source, reader), (reader, source):
                    own[one] += count
                    of_machine[domain(one)] += count
                    far_ends[domain(one)].add(domain(other))
            suspicion = {
                slot: (
                    slot not in self._wanted,
                    bool(slot.side),
                    slot not in self._proven,
                    len(far_ends[domain(slot)]),
                    count,
                )
                for slot, count in own.items()
                if slot.name not in kept and (slot.side or of_machine[domain(slot)] >= STRIKES)
            }
            if not suspicion:
                return ends
            ends.add((worst := max(suspicion, key=suspicion.__getitem__)).name)
            left = {link: count for link, count in left.items() if worst not in link}

    def _sound_pair(self, workers: Sequence[Worker]) -> tuple[str, ...]:
        """Workers on two machines, between which nothing has failed."""
        domain = self._state.domain
        failed = {frozenset(slot.name for slot in link) for link in self._failures}
        counts = Counter(itertools.chain(*failed))
        for one, other in itertools.combinations(sorted(workers, key=lambda each: counts[each.name]), 2):
            if domain(one) != domain(other) and frozenset((one.name, other.name)) not in failed:
                return one.name, other.name
        return ()

    def _with_neighbours(self, workers: Sequence[Worker], avoided: set[str]) -> set[str]:
        """The rest of a partition's side, or of a machine, would only fail one after another."""
        ends = [worker for worker in workers if worker.name in avoided]
        machines = Counter(map(self._state.domain, ends))
        parts = [
            {worker.name for worker in workers if worker.side == side}
            for side in sorted({worker.side for worker in ends} - {""})
        ] + [
            {worker.name for worker in workers if self._state.domain(worker) == machine}
            for machine, count in machines.most_common()
            if count >= STRIKES
        ]
        for part in parts:
            if self._on_two_machines(workers, avoided | part):
                avoided = avoided | part
        return avoided

    def _on_two_machines(self, workers: Sequence[Worker], avoided: set[str]) -> bool:
        return len({self._state.domain(worker) for worker in workers if worker.name not in avoided}) > 1
