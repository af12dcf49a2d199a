"""A model of ancestry, and how it is stored: as numbers in rows as long as the markers, which make a cohort.

The first rows are the markers' coefficients: their mean counts, and their slopes along each component. Then
come, end to end, each sample's 1 if it trained or else 0, and its components. Zeros fill the last row.
"""

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses.steps.interface import DIGITS, from_packed_codes
from kinmul.arithmetic.thin.dense import Vectors
from kinmul.errors import KinmulError

LARGEST = 2.0**16  # of any of its numbers. A component has a mean square of 1 among the training samples


def rows_for(samples: int, markers: int, components: int) -> int:
    """How many rows the samples' numbers take."""
    return -(-samples * (1 + components) // markers)


def in_rows(by_sample: Vectors, markers: int) -> Vectors:
    return np.pad(by_sample.ravel(), (0, -by_sample.size % markers)).reshape(-1, markers)


def held_in(samples: range, markers: int, components: int) -> range:
    """The samples of the model's cohort that hold these samples' numbers."""
    first = 1 + components + samples.start * (1 + components) // markers
    return range(DIGITS * first, DIGITS * (1 + components + rows_for(samples.stop, markers, components)))


def coefficients(packed: NDArray[np.uint8], markers: int) -> Vectors:
    return _sound(from_packed_codes(packed, markers))


def of_samples(packed: NDArray[np.uint8], samples: range, markers: int, components: int) -> Vectors:
    """(samples, 1 + components), from the rows that they are `held_in`."""
    numbers = from_packed_codes(packed, markers).ravel()
    own = numbers[samples.start * (1 + components) % markers :][: len(samples) * (1 + components)]
    return _sound(own.reshape(len(samples), -1).copy())


def designs(by_sample: Vectors) -> Vectors:
    """With 1 in the first column."""
    own = np.array(by_sample, np.float32, order="C")
    own[:, 0] = 1
    return own


def _sound(numbers: Vectors) -> Vectors:
    if not (np.abs(numbers) <= LARGEST).all():
        raise KinmulError("its second cohort holds no model of ancestry; use `--method pc-relate`")
    return numbers
