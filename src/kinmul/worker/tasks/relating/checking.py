"""Feeds `check/ancestry.py` with whole chunks of the cohort and its model, each compared with its hash."""

from dataclasses import replace
from functools import partial

import numpy as np

from kinmul.analyses.interface import ExactTile
from kinmul.analyses.pc_relate_screen import is_crowded
from kinmul.check import ancestry as own
from kinmul.check.pairs import recount as recount_pairs
from kinmul.check.rows import Chunking
from kinmul.worker.inputs.rows import Input
from kinmul.worker.tasks import sketching
from kinmul.worker.tasks.relating.finisher import NO_PAIRS, Array, Finisher


class Checker(Finisher):
    async def finish(self, tile: ExactTile, number: int) -> ExactTile:
        """As `Maker.finish`. The tile's product must have passed its test."""
        everybody = range(self._context.plan.a.samples)
        spans = [everybody[span.start : span.stop] for span in sketching.tile_rows(self._context, number)]
        scores, diagonal = [await self._kept(self._scores, span) for span in spans], spans[0] == spans[1]
        bars = [await self._kept(self._bars, span) for span in spans if self._reducer.least_kinship > 0]

        def screen() -> Array:
            shape = len(spans[0]), len(spans[1])
            hopeful = own.candidates(tile.products[0], scores, bars) if bars else np.ones(shape, bool)
            if diagonal:
                hopeful = np.triu(hopeful, 1) | (np.eye(shape[0], dtype=bool) & self._reducer.has_diagonal)
            return np.column_stack(np.unravel_index(np.flatnonzero(hopeful), shape))

        pairs = await self._aside(screen)
        if is_crowded(
            pairs, least := self._reducer.least_kinship, self._markers
        ):  # which decides only the time
            pairs = pairs[
                await self._aside(own.narrowed, *await self._inputs_of(pairs, spans, scores), least)
            ]
        recounted = NO_PAIRS
        if len(pairs):
            _, parts, _, places = inputs = await self._inputs_of(pairs, spans, scores)
            recounted = await self._aside(
                lambda: np.hstack([pairs, recount_pairs(parts, places), own.recount(*inputs)])
            )
        return replace(tile, recounted=recounted, scores=scores[0] if diagonal else None)

    async def _inputs_of(
        self, pairs: Array, spans: list[range], scores: list[Array]
    ) -> tuple[Array, list[list[Array]], list[Array], Array]:
        """The arguments of `own.recount`."""
        source, model = (await self._context.sides())[0], await self._kept(self._coefficients)
        parts, places, chosen = [], np.empty_like(pairs), []
        for side, span in enumerate(spans):
            rows = np.flatnonzero(np.bincount(pairs[:, side]))
            indices, within_them = _chunking(source).locate(span.start + rows)
            loaded = await self._verified(source, indices)
            parts.append([loaded[index].reshape(-1, -(-self._markers // 4)) for index in indices])
            places[:, side] = within_them[np.searchsorted(rows, pairs[:, side])]
            chosen.append(scores[side][rows])
        return model, parts, chosen, places

    async def _coefficients(self) -> Array:
        numbers = await self._numbers(range((1 + self._reducer.components) * self._markers))
        return await self._aside(own.in_runs, numbers.reshape(-1, self._markers))

    async def _scores(self, span: range) -> Array:
        terms, before = 1 + self._reducer.components, self._markers
        numbers = await self._numbers(range(terms * (before + span.start), terms * (before + span.stop)))
        return numbers.reshape(-1, terms)

    async def _bars(self, span: range) -> Array:
        model, scores = await self._kept(self._coefficients), await self._kept(self._scores, span)
        parts = await self._rows((await self._context.sides())[0], span)
        return await self._aside(own.bars, model, parts, scores, self._reducer.least_kinship)

    async def _numbers(self, numbers: range) -> Array:
        parts = await self._rows(await self._inputs.open(self._model), own.holding(numbers, self._markers))
        return await self._aside(own.read, parts, numbers, self._markers)

    async def _rows(self, source: Input, span: range) -> list[Array]:
        chunking = _chunking(source)
        return chunking.cut(span, await self._verified(source, list(chunking.holding(span))))[1]

    async def _verified(self, source: Input, indices: list[int]) -> dict[int, Array]:
        loaded = await self._inputs.load(source, indices, self._effort)
        await self._context.equipment.tile_threads.run(
            self._effort, partial(self._inputs.verify, source, loaded)
        )
        return loaded


def _chunking(source: Input) -> Chunking:
    return Chunking(source.cohort.samples, source.cohort.markers, len(source.digests))
