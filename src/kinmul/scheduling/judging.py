"""What follows from the outcome of a decode, a check or an audit."""

from collections import defaultdict

from kinmul.protocol.tasks import Audit, Check, Decode, Outcome
from kinmul.protocol.tiles import VerifiedTile
from kinmul.scheduling.links import Links
from kinmul.scheduling.state import (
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
from kinmul.scheduling.tiles import Tiles

Culprits = tuple[tuple[Slot, str], ...]  # who, and what they did


class Judging:
    def __init__(self, state: JobState, tiles: Tiles, links: Links) -> None:
        self._state = state
        self._tiles = tiles
        self._links = links
        self._complaints: dict[Slot, set[str]] = defaultdict(set)  # the failure domains that made them
        self.accused: list[tuple[Slot, str]] = []

    def judge(self, run: Run, task: Decode | Check | Audit, outcome: Outcome) -> None:
        state, tile = self._state, run.stripe.tiles[task.tile]
        candidate = next(each for each in tile.candidates if run is each.maker or run in each.reviews)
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
            if fault.kind != "gone":
                self._state.strike(source)
            if fault.kind == "spoiled":
                self._complain(candidate.verdicts.domain(run.slot), source.slot, fault.detail)
            elif fault.kind == "silent" and source.slot.state is SlotState.PROMPT:
                source.slot.state = SlotState.LAGGING

    def _complain(self, domain: str, source: Slot, flaw: str) -> None:
        """A wrong tag or checksum may be the reader's own fault, so two machines must have seen one.

        A checker fails such a tile instead, and the audit tells which of the two it was.
        """
        self._complaints[source].add(domain)
        if len(self._complaints[source]) > 1:
            self.accused.append((source, flaw))
            del self._complaints[source]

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
        elif outcome.status == "wrong":
            # No other attempt may be accepted meanwhile, or the culprit would go on working.
            for other in [each for each in tile.candidates if each is not candidate]:
                self._tiles.discard(tile, other)
            for review in candidate.reviews:
                self._state.drop(review)
            tile.state, candidate.failed_by = TileState.DISPUTED, checker
            candidate.verdicts = self._tiles.verdicts_on(candidate.maker, checker)

    def _audited(self, tile: Tile, candidate: Candidate, auditor: Slot, outcome: Outcome) -> None:
        """An audit names culprits but accepts nothing: the tile is checked afresh in any case."""
        maker, culprits = candidate.maker, self._culprits(tile, candidate, outcome)
        # An auditor whose own reply fails the check reports an error beside its verdict. It may second
        # another, but never accuse first: if all have one bug, the job must fail and nobody be quarantined.
        counts = culprits and (outcome.status != "error" or candidate.verdicts.begun)
        if counts and candidate.verdicts.add(auditor, culprits):
            self.accused += culprits
            self._tiles.discard(tile, candidate)
            if any(slot is maker.slot for slot, _ in culprits):
                self._state.drop(maker)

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
        how = isinstance(maker.task, Decode), tile.repeated
        verified = VerifiedTile(tile.index, outcome.digest, outcome.size, outcome.entries_hash, holders, *how)
        state.instructions.commit.append(verified)
        maker.copy_counts = True
        for candidate in list(tile.candidates):
            self._tiles.discard(tile, candidate)
        tile.state = TileState.VERIFIED
        del stripe.tiles[tile.index]
        state.tiles_left -= 1
        if not stripe.tiles:
            del state.stripes[stripe.index]
        for point, runs in stripe.replies.items():
            for run in runs:  # in the last wave, a finished reply may yet help to decode another tile
                if not stripe.tiles or (
                    point == tile.point and not (stripe.last_wave and run.state is RunState.FINISHED)
                ):
                    state.drop(run)
