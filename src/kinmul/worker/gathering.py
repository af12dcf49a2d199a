"""Collecting pq good pieces of a chunk from those who hold them, waiting for none in particular."""

import asyncio
from dataclasses import dataclass

import msgspec
import numpy as np
from numpy.typing import NDArray

from kinmul.coding.decode import decode
from kinmul.kernel import residue_type
from kinmul.mesh.lanes import Silent
from kinmul.scheduling import costs
from kinmul.scheduling.messages import Decode, Fault, Holders
from kinmul.scheduling.plan import Plan
from kinmul.scheduling.replies import Piece, Pieces, Tag
from kinmul.worker import requests
from kinmul.worker.context import Equipment, JobContext

EXTRA_AFTER_S = 0.1  # then the holders beyond the first pq are asked too


@dataclass(frozen=True)
class Gathered:
    plan: Plan
    pieces: dict[int, memoryview]  # by point
    used: Holders
    faults: tuple[Fault, ...]

    @property
    def enough(self) -> bool:
        return len(self.pieces) >= self.plan.needed

    def layers(self) -> list[dict[int, NDArray]]:
        """For each of the plan's layers, the residues by point."""
        layers, offset = [], 0
        for _, prime in self.plan.layers:
            shape, dtype = self.plan.grain, residue_type(prime)
            layers.append(
                {point: np.ndarray(shape, dtype, data, offset) for point, data in self.pieces.items()}
            )
            offset += shape[0] * shape[1] * dtype.itemsize
        return layers

    def products(self) -> list[NDArray[np.int32]]:
        plan, layers = self.plan, iter(self.layers())
        return [
            decode(
                plan.code, {prime: next(layers) for prime in product.primes_from(plan.primes)}, product.low
            )
            for product in plan.products
        ]


def own_answer(equipment: Equipment, tag: Tag) -> list[Piece]:
    piece = equipment.held.piece(tag)
    return equipment.drill.answer(piece) if piece else []


async def gather(context: JobContext, task: Decode) -> Gathered:
    plan, equipment = context.plan, context.equipment
    pieces = Pieces(costs.piece_bytes(plan))
    faults: list[Fault] = []
    seats: dict[int, int] = {}
    settled = asyncio.Event()

    async def fetch(point: int, seat: int) -> None:
        tag, peer = context.tag(task.stripe, task.chunk, point), context.roster[seat]
        try:
            if peer.name == equipment.name:
                answer = own_answer(equipment, tag)
            else:
                request = requests.encode(requests.WantPiece(tag))
                answer = requests.decode_pieces(
                    await equipment.lanes.ask((peer.host, peer.port), request, task.patience_s)
                )
        except Silent:
            faults.append(Fault(point, seat, "silent"))
        except msgspec.DecodeError:
            faults.append(Fault(point, seat, "spoiled", "sent a reply that cannot be read"))
        else:
            if not answer:
                faults.append(Fault(point, seat, "gone"))
            elif flaw := pieces.offer(tag, answer):
                faults.append(Fault(point, seat, "spoiled", flaw))
            else:
                seats[point] = seat
        if len(seats) >= plan.needed or len(seats) + len(faults) == len(task.holders):
            settled.set()

    def preference(holder: tuple[int, int]) -> tuple[bool, int]:
        peer = context.roster[holder[1]]
        return equipment.lanes.is_quiet((peer.host, peer.port)), holder[0]  # low points may be raw blocks

    holders = sorted(task.holders, key=preference)
    fetches = [asyncio.create_task(fetch(*holder)) for holder in holders[: plan.needed]]
    try:
        await asyncio.wait(fetches, timeout=EXTRA_AFTER_S)
        if not settled.is_set():
            fetches += [asyncio.create_task(fetch(*holder)) for holder in holders[plan.needed :]]
            await settled.wait()
    finally:
        for each in fetches:
            each.cancel()
    used = tuple(sorted(seats.items())[: plan.needed])
    return Gathered(plan, {point: pieces.by_point[point] for point, _ in used}, used, tuple(faults))
