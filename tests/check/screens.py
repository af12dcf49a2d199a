"""One sampled screen as a maker runs it, and as a checker does, without any worker."""

from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from kinmul.analyses import sampling, sampling_design
from kinmul.analyses.kinds import BY_KIND
from kinmul.arithmetic import kernel
from kinmul.check import freivalds, sampled
from kinmul.check.inequalities import Goal
from kinmul.data.packing import pack

DIGESTS = "a" * 64, "b" * 64


def counts_of(codes: np.ndarray) -> np.ndarray:
    return (codes[:, :, None] == np.arange(4)).sum(axis=0)


@dataclass(frozen=True)
class Screen:
    kind: str
    minimum: float
    classes: np.ndarray
    table: sampling.Sampling

    @classmethod
    def of(cls, kind: str, minimum: float, counts: np.ndarray, rate: float, bits: int = 90) -> "Screen":
        classes, criterion = sampling_design.classify(counts), BY_KIND[kind](minimum).criterion()
        table = sampling_design.design(criterion, sampling_design.by_class(counts, classes), rate, bits)
        return cls(kind, minimum, classes, table.sampling).seeded(np.random.default_rng(0))

    def but(self, **fields) -> "Screen":
        return Screen(self.kind, self.minimum, self.classes, replace(self.table, **fields))

    def seeded(self, rng: np.random.Generator) -> "Screen":
        return self.but(seeds=(rng.bytes(32).hex(), rng.bytes(32).hex()))

    def drawn(self) -> np.ndarray:
        return sampling.draw(self.table, self.classes, DIGESTS)

    def make(
        self, sides: list[np.ndarray], instead: np.ndarray | None = None
    ) -> tuple[np.ndarray, np.ndarray]:
        """P of these packed rows, and whether each pair survives at the maker, by P or by `instead`."""
        criterion, markers = BY_KIND[self.kind](self.minimum).criterion(), range(len(self.classes))
        drawn, shares = sampling.Drawn(self.table, self.classes, self.drawn()), []
        for rows in sides:
            drawn.gather([rows], markers, gathered := drawn.empty_rows(len(rows)))
            shares.append(kernel.Share([[gathered]], [1], criterion.coding))
        product = kernel.product_of_runs(*shares, drawn.levels)
        margins = [drawn.margins([rows], markers) for rows in sides]
        bars, survives = drawn.bars(margins, criterion.least), np.zeros(product.shape, bool)
        survives[tuple(kernel.reaching(product if instead is None else instead, bars, product.size).T)] = True
        return product, survives

    def checks_draw(self) -> sampled.Draw:
        table, goal = self.table, Goal.of(self.kind, self.minimum)
        factors = table.lam, table.mu
        return sampled.Draw(goal, factors, table.lines, self.classes, table.seeds, DIGESTS, table.bits)

    def bands(self, draw: sampled.Draw, sides: list[np.ndarray], step: int = 1 << 20) -> list[sampled.Band]:
        """The checker's, made from so many markers at a time."""
        whole = range(len(self.classes))
        spans, bands = [whole[at : at + step] for at in whole[::step]], []
        for rows in sides:
            sampler = sampled.Sampler(draw, freivalds.fresh_weights(len(rows)))
            for span in spans:
                some = rows[:, span.start // 4 : -(-span.stop // 4)]
                sampler.add(span, 0, [some[:3], some[3:20]])
                if len(rows) > 20:
                    sampler.add(span, 20, [some[20:]])
            bands.append(sampler.band(spans))
        return bands


def packed(*sides: np.ndarray) -> list[np.ndarray]:
    return [pack(side.astype(np.uint8)) for side in sides]
