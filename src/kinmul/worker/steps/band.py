"""One band of samples as a leader sees it: its coding groups, and the check of what they reply."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from functools import partial

from msgspec.structs import replace

from kinmul.arithmetic.thin.step import Over, Plane, Sums, Thin
from kinmul.loops import all_of
from kinmul.planning.steps import bands, group_slots, trades_slices
from kinmul.protocol.steps import Ask, Lead, Neighbour, Prepare, ShareName, Wish
from kinmul.protocol.tasks import Address
from kinmul.worker.resources.turns import Effort
from kinmul.worker.steps.asking import Group, Workers
from kinmul.worker.steps.checking import Checker
from kinmul.worker.steps.links import Reply
from kinmul.worker.steps.shares import rows_of
from kinmul.worker.steps.spreading import Tree

Send = Callable[[Address, Wish], Awaitable[Reply]]


class Band:
    def __init__(
        self, asked: Lead, nth: int, planes: Mapping[Over, tuple[Plane, ...]], workers: Workers, send: Send
    ) -> None:
        """`planes` are all that the analysis multiplies."""
        plan, self.rows = asked.plan, bands(asked.plan)[nth]
        self._workers, self._send = workers, send
        self._share = ShareName(plan.a, (self.rows.start, self.rows.stop), plan.p, 0, "markers", ())
        self._is_traded = trades_slices(plan)
        numbers = range(nth * plan.q, (nth + 1) * plan.q)
        raw = [(number, *slot) for number in numbers for slot in group_slots(plan, number)[: plan.p]]
        spans = [rows_of(replace(self._share, point=point, part=part))[0] for _, point, part in raw]
        holders = (asked.crew.holders[number * plan.workers + point] for number, point, _ in raw)
        neighbours = [Neighbour(each, (s.start, s.stop)) for each, s in zip(holders, spans, strict=True) if s]
        self._helpers = list(zip(spans, asked.helpers[numbers.start * plan.p :], strict=False))
        # A spare's third plane is not worth making unless a step needs it.
        usual = [self.share(over, each[:2]) for over, each in planes.items() if each]
        prepare = partial(Prepare, asked.job, asked.rank, neighbours=tuple(neighbours) * self._is_traded)
        self.groups = [
            Group(
                workers,
                number * plan.workers,
                [prepare(_at(usual, *s)) for s in group_slots(plan, number)],
                send,
            )
            for number in numbers
        ]

    def share(self, over: Over, planes: tuple[Plane, ...]) -> ShareName:
        """That of its first slot."""
        return replace(self._share, over=over, planes=planes, is_traded=self._is_traded and over == "samples")

    def start(self, checker: Checker) -> list[asyncio.Task[None]]:
        """Has the shares and the sketch made. The caller must end these tasks, and drop the groups."""

        async def sketch() -> None:
            began, workers = time.monotonic(), self._workers
            await checker.make_sketch(
                {rows: partial(self._send, each) for rows, each in self._helpers if rows}
            )
            workers.spans.add(workers.own.name, "sketch", 0, began)

        self._checker, self._sketching = checker, asyncio.create_task(sketch())
        return [self._sketching, *(asyncio.create_task(group.keep_ready()) for group in self.groups)]

    async def first_replies(self, ask: Ask, tree: Tree) -> dict[ShareName, tuple[str, Reply]]:
        found = await all_of(group.first_replies(ask, tree) for group in self.groups)
        return {name: reply for replies in found for name, reply in replies.items()}

    async def multiply(self, ask: Ask, thin: Thin, tree: Tree, effort: Effort) -> tuple[Sums, float]:
        """The checked product, and when its check began."""
        # Both at once, since no reply will come of a cohort that the sketch has found unreadable.
        first, _ = await all_of([self.first_replies(ask, tree), asyncio.shield(self._sketching)])
        assert first
        began, replies = time.monotonic(), {name: reply for name, (_, reply) in first.items()}
        self._workers.decoded += any(name.point >= name.blocks for name in replies)
        effort.cpu_s += sum(each.cpu_s for each in replies.values())
        sums, wrong = await self._checker.product(thin, replies)
        if wrong and ask.share.is_traded:  # a neighbour may be to blame, so now each reads for itself
            self._is_traded = False
        else:
            self._workers.accused.update(first[name][0] for name in wrong)
        return sums, began


def _at(shares: Sequence[ShareName], point: int, part: tuple[int, int]) -> tuple[ShareName, ...]:
    return tuple(replace(each, point=point, part=part) for each in shares)
