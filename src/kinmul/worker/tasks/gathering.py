"""Fetching replies and decoded tiles from the workers that make them, as soon as they exist."""

import asyncio
import contextlib
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import msgspec
import numpy as np

from kinmul.arithmetic.coding.decode import decode, decode_block
from kinmul.arithmetic.kernel import Residues, residue_type
from kinmul.errors import Unavailable
from kinmul.planning import costs
from kinmul.planning.plan import Plan
from kinmul.protocol import replies
from kinmul.protocol.replies import Piece, Tag
from kinmul.protocol.tasks import DECODED, Audit, Check, Decode, Fault, Source
from kinmul.worker.peers import StillComing
from kinmul.worker.resources.room import Claim
from kinmul.worker.tasks.context import Equipment, JobContext
from kinmul.worker.tasks.packing import Products, unpack

FEW = 8

Arrival = asyncio.Task[Piece | Fault]


def is_tile(plan: Plan, point: int) -> bool:
    """Whether this point's piece holds entries of the table, compressed. Any other holds residues."""
    return point == DECODED or (plan.systematic and point < plan.needed)


@dataclass(frozen=True)
class Gathered:
    plan: Plan
    pieces: dict[int, Piece]  # by point
    faults: tuple[Fault, ...]

    @property
    def used(self) -> tuple[int, ...]:
        return tuple(piece.tag.task for piece in self.pieces.values())

    def layers(self) -> list[dict[int, Residues]]:
        """For each of the plan's layers, the residues by point."""
        by_point = {point: self._residues(point, piece) for point, piece in self.pieces.items()}
        return [
            {point: each[layer] for point, each in by_point.items()} for layer in range(len(self.plan.layers))
        ]

    def products(self, tile: int) -> Products:
        """The coded ones, without any that a screened tile's maker has added."""
        plan, layers, point = self.plan, iter(self.layers()), self.plan.point_of(tile)
        if point in self.pieces:
            return unpack(plan, self.pieces[point])[: len(plan.products)]
        products = []
        for product in plan.products:
            pieces = {prime: next(layers) for prime in product.primes_from(plan.primes)}
            if point is None:
                products.append(decode(plan.code, pieces, product.low, plan.entry_type))
            else:
                products.append(decode_block(plan.code, pieces, point, product.low, plan.entry_type))
        return products

    def _residues(self, point: int, piece: Piece) -> list[Residues]:
        plan, layers, offset = self.plan, [], 0
        if is_tile(plan, point):
            products = zip(plan.products, unpack(plan, piece), strict=False)
            return [
                (entries % prime).astype(residue_type(prime))
                for product, entries in products
                for prime in product.primes_from(plan.primes)
            ]
        for _, prime in plan.layers:
            layers.append(np.ndarray(plan.block_shape, residue_type(prime), piece.data, offset))
            offset += layers[-1].nbytes
        return layers


async def own_answer(equipment: Equipment, tag: Tag) -> list[Piece] | None:
    found = await equipment.held.wait_for(tag)
    return equipment.drill.answer(found[0]) if found else found


@contextlib.contextmanager
def fetching(
    context: JobContext, task: Decode | Check | Audit, source: Source, claim: Claim | None = None
) -> Iterator[Arrival]:
    """A spare checks the very replies that it may have to decode, so its tasks share their fetches."""
    tag = context.tag(task.stripe, task.tile, source.point, source.task)
    arrival, wanted = context.arrivals.get(tag) or (None, 0)
    arrival = arrival or asyncio.create_task(_fetch(context, source, tag, task.timeout_s, claim))
    context.arrivals[tag] = arrival, wanted + 1
    try:
        yield arrival
    finally:
        if wanted := context.arrivals.pop(tag)[1] - 1:
            context.arrivals[tag] = arrival, wanted
        else:
            arrival.cancel()


async def gather(context: JobContext, task: Decode | Audit, needed: int) -> Gathered:
    """The first `needed` good replies.

    It asks in the order given, and for one more whenever one fails or, within the policy's budget, is late.
    """
    if len({source.point for source in task.replies}) < len(task.replies):
        raise ValueError(f"{task} lists a point twice")
    policy, began = context.equipment.peers.pieces, time.monotonic()
    pieces: dict[int, Piece] = {}
    faults: list[Fault] = []
    unasked = sorted(task.replies, key=lambda each: _is_cooling(context, each))[::-1]
    asked: set[Arrival] = set()
    backups: list[int] = []  # points
    with contextlib.ExitStack() as fetches:
        while (lacking := needed - len(pieces)) > 0 and len(task.replies) - len(faults) >= needed:
            while unasked and len(asked) < 2 * lacking:
                if len(asked) >= lacking:
                    if not policy.may_hedge(time.monotonic() - began):
                        break
                    backups.append(unasked[-1].point)
                asked.add(fetches.enter_context(fetching(context, task, unasked.pop())))
            # Waking for each of hundreds of replies would cost the square of their number.
            until = asyncio.ALL_COMPLETED if len(asked) == lacking > FEW else asyncio.FIRST_COMPLETED
            arrived, asked = await asyncio.wait(asked, timeout=policy.hedge_delay_s, return_when=until)
            for result in (each.result() for each in arrived):
                if isinstance(result, Fault):
                    faults.append(result)
                else:
                    pieces[result.tag.point] = result
    policy.hedges.add(sum(point in pieces for point in backups))  # those that won are free
    return Gathered(context.plan, dict(sorted(pieces.items())[:needed]), tuple(faults))


def _is_cooling(context: JobContext, source: Source) -> bool:
    return context.equipment.peers.is_cooling(context.roster[source.slot])


async def _fetch(
    context: JobContext, source: Source, tag: Tag, timeout_s: float, claim: Claim | None
) -> Piece | Fault:
    equipment, peer = context.equipment, context.roster[source.slot]
    answer: Sequence[Piece] | None = None
    try:
        while answer is None:
            own = peer.name == equipment.name
            answer = await (
                own_answer(equipment, tag)
                if own
                else equipment.peers.piece(peer, tag, timeout_s, claim, context.rank)
            )
    except StillComing:
        return Fault(source.task, "coming")
    except Unavailable:
        return Fault(source.task, "silent")
    except msgspec.DecodeError:
        return Fault(source.task, "spoiled", "sent a reply that cannot be read")
    if not answer:
        return Fault(source.task, "gone")
    size = None if is_tile(context.plan, source.point) else costs.piece_bytes(context.plan)
    flaw = replies.flaw(tag, equipment.drill.heard(answer), size)
    return Fault(source.task, "spoiled", flaw) if flaw else answer[0]
