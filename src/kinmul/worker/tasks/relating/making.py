"""The maker's screen of a tile, and its sums for the pairs that are left."""

from dataclasses import replace
from functools import partial

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses import pc_relate_screen
from kinmul.analyses.interface import ExactTile
from kinmul.analyses.steps import ancestry_model
from kinmul.analyses.steps.interface import DIGITS
from kinmul.arithmetic.kernel import Packed, Rows, Stop
from kinmul.arithmetic.kernel.pairs import count_pairs
from kinmul.arithmetic.thin.residuals import Samples
from kinmul.worker.inputs.rows import Input
from kinmul.worker.resources.turns import Threads
from kinmul.worker.tasks import products
from kinmul.worker.tasks.relating.finisher import NO_PAIRS, Array, Finisher


class Maker(Finisher):
    async def finish(self, tile: ExactTile, threads: Threads | None) -> ExactTile:
        """The tile with its `recounted` and its `scores`."""
        spans, screens = (tile.rows, tile.columns), self._reducer.least_kinship > 0
        scores = [await self._kept(self._scores, span) for span in spans]
        profiles = [await self._kept(self._profiles, span) for span in spans if screens]
        screen = partial(pc_relate_screen.survivors, tile, profiles, diagonal=self._reducer.has_diagonal)
        recounted = NO_PAIRS
        if len(pairs := await self._aside(screen)):
            bands, slabs = [await self._rows(span) for span in spans], await self._kept(self._slabs)
            count = partial(self._recount, pairs, bands, scores, slabs)
            threads = threads or self._context.equipment.tile_threads
            stop = products.stop_on(self._context, threads, self._effort)
            recounted = await threads.run(self._effort, partial(count, stop))
        return replace(tile, recounted=recounted, scores=scores[0] if tile.rows == tile.columns else None)

    def _recount(
        self, pairs: Array, bands: list[Rows], scores: list[Array], slabs: Array, stop: Stop
    ) -> Array:
        if pc_relate_screen.is_crowded(pairs, least := self._reducer.least_kinship, self._markers):
            pairs = pairs[
                pc_relate_screen.second_screen(*_samples_of(pairs, bands, scores, slabs), least, stop)
            ]
            if not len(pairs):
                return NO_PAIRS
        samples, places = _samples_of(pairs, bands, scores, slabs)
        counts = count_pairs(bands[0], bands[1], pairs, self._markers, stop)
        return np.hstack([pairs, counts, samples.products(places, stop)])

    async def _slabs(self) -> Array:
        packed = await self._of_model(range(DIGITS * (1 + self._reducer.components)))
        return await self._aside(
            lambda: pc_relate_screen.prepare(ancestry_model.coefficients(packed, self._markers))
        )

    async def _gram(self) -> Array:
        return await self._aside(pc_relate_screen.gram, await self._kept(self._slabs))

    async def _scores(self, span: range) -> Array:
        where = span, self._markers, self._reducer.components
        return await self._aside(
            ancestry_model.of_samples, await self._of_model(ancestry_model.held_in(*where)), *where
        )

    async def _profiles(self, span: range) -> Array:
        designs = ancestry_model.designs(await self._kept(self._scores, span))
        band, slabs, gram = (
            await self._rows(span),
            await self._kept(self._slabs),
            await self._kept(self._gram),
        )
        samples = Samples(_picked(band, np.ones(len(span), bool)), designs, slabs)
        return await self._aside(pc_relate_screen.profiles, samples, gram, self._reducer.least_kinship)

    async def _of_model(self, span: range) -> Packed:
        return np.concatenate(await self._rows(span, await self._inputs.open(self._model)))

    async def _rows(self, span: range, source: Input | None = None) -> Rows:
        source = source or (await self._context.sides())[0]
        return source.rows([span], await self._inputs.load(source, source.chunks_of([span]), self._effort))


def _samples_of(pairs: Array, bands: list[Rows], scores: list[Array], slabs: Array) -> tuple[Samples, Array]:
    """Those that are in any of the pairs, and the pairs by their places among them."""
    rows, chosen, places = list[Packed](), [], np.empty_like(pairs)
    for side, band in enumerate(bands):
        needed = np.bincount(pairs[:, side], minlength=len(scores[side])) > 0
        places[:, side] = (np.cumsum(needed) - 1 + len(rows))[pairs[:, side]]
        rows += _picked(band, needed)
        chosen.append(scores[side][needed])
    return Samples(rows, ancestry_model.designs(np.concatenate(chosen)), slabs), places


def _picked(band: Rows, wanted: NDArray[np.bool_]) -> list[Packed]:
    rows, top = list[Packed](), 0
    for part in band:
        assert not isinstance(part, int)
        rows += [part[row] for row in np.flatnonzero(wanted[top : top + len(part)]).tolist()]
        top += len(part)
    return rows
