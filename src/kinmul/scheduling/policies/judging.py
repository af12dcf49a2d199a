"""What follows from the outcome of a decode, a check or an audit."""

from collections import defaultdict
from itertools import chain

from msgspec.structs import replace

from kinmul.protocol.tasks import COMING_S, Audit, Check, Decode, Fault, Multiply, Outcome
from kinmul.protocol.tiles import VerifiedTile
from kinmul.scheduling.health import Health
from kinmul.scheduling.policies.links import Links
from kinmul.scheduling.policies.tiles import Tiles
from kinmul.scheduling.state import (
    STRIKES,
    Candidate,
    JobState,
    Run,
    RunState,
    Slot,
    SlotState,
    Stripe,
    Tile,
    TileState,
)

Culprits = tuple[tuple[Slot, str], ...]  # who, and what they did

# A checker is blamed for pieces that others get whole if it has had nothing but those, this many and from two
# machines, or has had any from this many machines. With less, two senders that are flaky would explain it.
MISHEARD = 3
# A tile that has been spoiled so often is made again only after a pause: every role has been tried by then.
MOST_SPOILED, SPOILED_REST_S = 8, 5.0
SPOILED_UNTIL_SOLO = 4  # after which one of two machines makes a textbook code's whole stripe


class Judging:
    def __init__(self, state: JobState, tiles: Tiles, links: Links, health: Health) -> None:
        self._state = state
        self._tiles = tiles
        self._links = links
        self._complaints: dict[Slot, set[str]] = defaultdict(set)  # the failure domains that made them
        self._misheard: dict[Slot, list[Slot]] = defaultdict(list)  # by checker: the senders
        self._streaks = health.misheard
        self.accused: list[tuple[Slot, str]] = []

    def judge(self, run: Run, task: Decode | Check | Audit, outcome: Outcome) -> None:
        state, tile = self._state, run.stripe.tiles[task.tile]
        candidate = next(each for each in tile.candidates if run is each.maker or run in each.reviews)
        if any(fault.kind == "coming" for fault in outcome.faults):
            outcome = self._without_waits(run, outcome)
            if outcome.status == "short" and not outcome.faults:
                state.drop(run)
                return
        if isinstance(task, Decode) and outcome.status == "done":
            state.finish(run)
        elif outcome.status in ("done", "wrong"):
            state.finish(run)
            state.drop(run)  # nobody fetches anything from a checker
            run.copy_counts = outcome.status == "done"
        else:
            state.drop(run, "failed")
            state.strike(run)
            tile.failures[run.slot] += 1
            tile.setbacks += 1
        if outcome.status != "wrong":
            self._weigh_faults(tile, candidate, run, outcome)
        if outcome.status == "done":
            fetched = (each for each in run.needs if isinstance(task, Check) or each.task.id in outcome.used)
            self._links.worked(run.slot, (each.slot for each in fetched))
        if isinstance(task, Decode):
            self._decoded(candidate, outcome)
        elif isinstance(task, Check):
            self._checked(run.stripe, tile, candidate, run.slot, outcome)
        else:
            self._audited(tile, candidate, run.slot, outcome)

    def _without_waits(self, run: Run, outcome: Outcome) -> Outcome:
        """A piece may rightly be long in coming. But one that was made long ago is as good as gone.

        The report may have been held up. All that is sure is that the reader still asked `COMING_S` after
        it was given the task.
        """
        state, faults = self._state, [fault for fault in outcome.faults if fault.kind != "coming"]
        coming = {fault.task for fault in outcome.faults if fault.kind == "coming"}
        for source in (*run.needs, *(reply for each in run.needs for reply in each.needs)):
            if source.task.id in coming and source.finished_at < run.issued_at + COMING_S / 2:
                faults.append(Fault(source.task.id, "gone"))
                state.fail(source, hung=True)
        return replace(outcome, faults=tuple(faults))

    def _weigh_faults(self, tile: Tile, candidate: Candidate, run: Run, outcome: Outcome) -> None:
        sources = {each.task.id: each for each in (candidate.maker, *candidate.maker.needs)}
        silent = sum(fault.kind == "silent" for fault in outcome.faults)
        for fault in outcome.faults:
            source = sources.get(fault.task)
            if source and fault.kind == "silent":
                self._links.failed(run, source.slot)
            # A worker that hears from few of the others is more likely cut off itself.
            if (
                source is None
                or fault.kind == "wrong"
                or (fault.kind == "spoiled" and isinstance(run.task, Audit))
                or (fault.kind == "silent" and silent > max(2, len(sources) // 2))
            ):
                continue
            self._state.drop(source, "lost")
            self._state.strike(source)
            if fault.kind == "spoiled":
                self._complain(candidate.verdicts.domain(run.slot), source.slot, fault.detail)
                self._spoiled(run.stripe, tile, run.slot)
            elif fault.kind == "silent" and source.slot.state is SlotState.PROMPT:
                source.slot.state = SlotState.LAGGING

    def _spoiled(self, stripe: Stripe, tile: Tile, reader: Slot) -> None:
        tile.spoiled += 1
        if SPOILED_UNTIL_SOLO <= tile.spoiled < MOST_SPOILED and not self._state.plan.systematic:
            self._leave_to(stripe, reader)
        if tile.spoiled >= MOST_SPOILED:
            reader.resting_until = max(reader.resting_until, self._state.now + SPOILED_REST_S)
            self._state.obstacle = f"a worker on another machine, since tile {tile.index} is always spoiled"

    def _leave_to(self, stripe: Stripe, reader: Slot) -> None:
        """On two machines, the reader's makes all replies and decodes them, so the other's check suffices.

        A tile from replies of both needs a check by each, and then no change of roles avoids the fault.
        """
        state, own = self._state, self._state.domain(reader)
        others = [slot for slot in state.slots if slot.up and state.domain(slot) != own]
        is_disputed = any(tile.state is TileState.DISPUTED for tile in stripe.tiles.values())
        if is_disputed or len({*map(state.domain, others), *map(state.domain, state.reserve)} - {own}) != 1:
            return
        decodes = [each.maker for tile in stripe.tiles.values() for each in tile.candidates]
        for run in [*decodes, *chain(*stripe.replies.values())]:
            if any(state.domain(each.slot) != own for each in (run, *run.needs)):
                state.drop(run)
        stripe.strikes.clear()
        for slot in STRIKES * others:  # so that they are asked last
            state.strike_at(stripe, Multiply, slot)
            state.strike_at(stripe, Decode, slot)

    def _complain(self, domain: str, source: Slot, flaw: str) -> None:
        """A wrong tag or checksum may be the reader's own fault, so two machines must have seen one.

        A checker fails such a tile instead, so that an auditor fetches it too.
        """
        self._complaints[source].add(domain)
        if len(self._complaints[source]) > 1:
            self.accused.append((source, flaw))
            del self._complaints[source]

    def _damaged_in_transit(self, checker: Slot, maker: Run, flaw: str) -> None:
        """An auditor has got it whole. Either end may damage a piece now and then, so once proves nothing."""
        state, senders = self._state, self._misheard[checker]
        self._complain(state.domain(checker), maker.slot, flaw)
        senders.append(maker.slot)
        ever = {state.domain(slot) for slot in senders if slot.state is not SlotState.QUARANTINED}
        (lately := self._streaks.setdefault(checker.name, [])).append(state.domain(maker.slot))
        del lately[:-MISHEARD]
        if len(ever) >= MISHEARD or (len(lately) >= MISHEARD and len(set(lately)) > 1):
            self.accused.append((checker, "found tiles of several machines damaged, which others got whole"))
            del self._misheard[checker]
            del self._streaks[checker.name]

    def _decoded(self, candidate: Candidate, outcome: Outcome) -> None:
        maker = candidate.maker
        if outcome.status == "done" and len(maker.needs) > self._state.plan.needed:
            maker.needs = tuple(run for run in maker.needs if run.task.id in outcome.used)
            candidate.verdicts = self._tiles.verdicts_on(maker)

    def _checked(
        self, stripe: Stripe, tile: Tile, candidate: Candidate, checker: Slot, outcome: Outcome
    ) -> None:
        if outcome.status == "done":
            if checkers := candidate.verdicts.add(checker, (outcome.digest, outcome.entries_hash)):
                self._accept(stripe, tile, candidate, checkers, outcome)
            if checker is not candidate.maker.slot:
                self._streaks.pop(checker.name, None)
        elif outcome.status == "error" and len(set(map(self._state.domain, tile.failures))) > 1:
            # What makes checkers on two machines raise may lie in this attempt, and not in the job.
            self._state.strike(candidate.maker)
            self._state.drop(candidate.maker, "lost")
        elif outcome.status == "wrong":
            # No other attempt may be accepted meanwhile, or the culprit would go on working.
            for other in [each for each in tile.candidates if each is not candidate]:
                self._tiles.discard(tile, other)
            for review in candidate.reviews:
                self._state.drop(review)
            tile.state, candidate.failed_by = TileState.DISPUTED, checker
            candidate.flaw = next((each.detail for each in outcome.faults if each.kind == "spoiled"), "")
            candidate.verdicts = self._tiles.verdicts_on(candidate.maker, checker)

    def _audited(self, tile: Tile, candidate: Candidate, auditor: Slot, outcome: Outcome) -> None:
        """An audit names culprits but accepts nothing: the tile is checked afresh in any case."""
        maker, culprits = candidate.maker, self._culprits(tile, candidate, outcome)
        # An auditor whose own reply fails the check reports an error beside its verdict. It may second
        # another, but never accuse first: if all have one bug, the job must fail and nobody be quarantined.
        counts = culprits and (outcome.status != "error" or candidate.verdicts.begun)
        if counts and candidate.verdicts.add(auditor, culprits):
            if candidate.flaw and candidate.failed_by and outcome.status == "done":
                self._damaged_in_transit(candidate.failed_by, maker, candidate.flaw)
                self._try_otherwise(tile, candidate, candidate.failed_by)
                return
            self.accused += culprits
            self._tiles.discard(tile, candidate)
            if any(slot is maker.slot for slot, _ in culprits):
                self._state.drop(maker)
        elif candidate.flaw and candidate.failed_by and len(candidate.verdicts.domains_heard(())) > 1:
            self._try_otherwise(tile, candidate, candidate.failed_by)  # rather than wait for a third machine

    def _try_otherwise(self, tile: Tile, candidate: Candidate, checker: Slot) -> None:
        """For a tile that was damaged between its maker and this checker, with neither of them to blame."""
        state, maker = self._state, candidate.maker
        self._tiles.discard(tile, candidate)
        state.drop(maker, "lost")
        state.strike(maker)
        state.strike_at(maker.stripe, Check, checker)
        self._spoiled(maker.stripe, tile, checker)

    def _culprits(self, tile: Tile, candidate: Candidate, outcome: Outcome) -> Culprits:
        maker = candidate.maker
        if outcome.status == "wrong":
            return ((maker.slot, f"made tile {tile.index} wrongly from good replies"),)
        if outcome.status == "done" and candidate.failed_by:
            return ((candidate.failed_by, f"failed tile {tile.index}, which was right"),)
        wrong = {fault.task: fault.detail for fault in outcome.faults if fault.kind in ("wrong", "spoiled")}
        return tuple((run.slot, wrong[run.task.id]) for run in (*maker.needs, maker) if run.task.id in wrong)

    def _accept(
        self, stripe: Stripe, tile: Tile, made: Candidate, checkers: list[str], outcome: Outcome
    ) -> None:
        state, maker = self._state, made.maker
        holders = tuple(dict.fromkeys([maker.slot.name, *checkers]))
        stood_in = isinstance(maker.task, Multiply) and maker.attempt > 0
        how = isinstance(maker.task, Decode), tile.repeated or stood_in
        verified = VerifiedTile(
            tile.index,
            outcome.digest,
            outcome.size,
            outcome.entries_hash,
            holders,
            *how,
            stripe.tiles_after(tile),
            outcome.index,
        )
        state.instructions.commit.append(verified)
        maker.copy_counts = True
        for candidate in list(tile.candidates):
            self._tiles.discard(tile, candidate)
        tile.state = TileState.VERIFIED
        del stripe.tiles[tile.index]
        state.tiles_left -= stripe.size
        if not stripe.tiles:
            del state.stripes[stripe]
            state.stripes_left -= stripe.size
        for point, runs in stripe.replies.items():
            for run in runs:  # in the last wave, a finished reply may yet help to decode another tile
                if not stripe.tiles or (
                    point == tile.point and not (stripe.last_wave and run.state is RunState.FINISHED)
                ):
                    state.drop(run)
