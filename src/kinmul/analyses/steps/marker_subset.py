"""Runs the steps of an analysis on some of a cohort's markers, as if the cohort had no others."""

from collections import deque
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses.steps.interface import NOTHING, Begin, Collect, MatrixStep, Read, Steps
from kinmul.arithmetic.thin.step import Step, Sums
from kinmul.data import packing

T = TypeVar("T")
Number = TypeVar("Number", bound=np.generic)
Mask = NDArray[np.bool_]

_NARROWEST_READ = 4096  # markers


def at_markers(chosen: Mask, steps: Steps[T]) -> Steps[T]:
    """Runs steps that were made for a cohort with only the chosen markers.

    The samples of a `MatrixStep` must have no calls at the other markers, since its keepers count them.
    """
    if chosen.all():
        return (yield from steps)
    begun: deque[Step | MatrixStep] = deque()
    try:
        order = next(steps)
        while True:
            match order:
                case Begin(step):
                    begun.append(step)
                    sums = yield Begin(_for_all_markers(step, chosen))
                case Collect():
                    sums = _of_chosen((yield order), begun.popleft(), chosen)
                case Read():
                    sums = yield from _read(order, chosen)
                case _:
                    sums = _of_chosen((yield _for_all_markers(order, chosen)), order, chosen)
            order = steps.send(sums)
    except StopIteration as end:
        result: T = end.value
        return result


def spread(by_marker: NDArray[Number], chosen: Mask) -> NDArray[Number]:
    """Widens the last axis from the chosen markers to all. The others get 0."""
    whole = np.zeros((*by_marker.shape[:-1], len(chosen)), by_marker.dtype)
    whole[..., chosen] = by_marker
    return whole


def _for_all_markers(step: Step | MatrixStep, chosen: Mask) -> Step | MatrixStep:
    if isinstance(step, MatrixStep):
        return replace(step, frequencies=spread(step.frequencies, chosen))
    return replace(step, thin=spread(step.thin, chosen)) if step.over == "markers" else step


def _of_chosen(sums: Sums, step: Step | MatrixStep, chosen: Mask) -> Sums:
    is_by_marker = isinstance(step, Step) and step.over == "samples"
    return sums.compress(chosen, axis=2) if is_by_marker else sums


def _read(order: Read, chosen: Mask) -> Steps[Sums]:
    """Gathers the chosen markers from reads that are about as wide as the order, and then does its works."""
    columns = np.flatnonzero(chosen)[order.markers.start : order.markers.stop]
    gathered = np.zeros((len(order.samples), -(-len(columns) // 4)), np.uint8)

    def gather(span: range, packed: NDArray[np.uint8]) -> None:
        places = np.flatnonzero((columns >= span.start) & (columns < span.stop))
        codes = np.zeros(len(columns), np.uint8)
        for row, into in zip(packed, gathered, strict=True):
            codes[places] = packing.unpack(row[None], len(span))[0, columns[places] - span.start]
            into |= packing.pack(codes[None])[0]

    width = max(4 * gathered.shape[1], _NARROWEST_READ)
    for first in np.unique(columns // width * width).tolist():
        span = range(first, min(first + width, len(chosen)))
        yield Read(order.samples, span, [partial(gather, span)])

    def on_gathered(work: Callable[[NDArray[np.uint8]], None], _: NDArray[np.uint8]) -> None:
        work(gathered)

    # Only a read can run works on the leader's cores, so one genotype is read and ignored.
    yield Read(order.samples[:1], range(1), [partial(on_gathered, work) for work in order.works])
    return NOTHING
