"""Finds the markers that all of a cohort's arrays share, so that the search for ancestry can rest on those.

The search takes a missing call for its marker's mean. Where most of an ancestry lacks a marker, the few that
have it seem an ancestry of their own, and their component would explain their kinships away.
"""

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses.steps import unfitted
from kinmul.analyses.steps.interface import Steps
from kinmul.arithmetic.thin import dense
from kinmul.arithmetic.thin.dense import Vectors

_FEWEST = 5  # samples whose missing calls are taken for their array's
_NOTICEABLE = 0.05  # of the markers


def shared_markers(
    vectors: Vectors, trains: NDArray[np.bool_], among: NDArray[np.bool_]
) -> Steps[NDArray[np.bool_] | None]:
    """Those that most training samples at each corner of these components have.

    None if that is nearly all, or too few to place every sample.
    """
    design = np.vstack([trains, vectors * np.sqrt(trains.sum())])[:, trains].astype(np.float32)
    distances = [dense.total(np.square(design - corner[:, None])) for corner in unfitted.corners(design)]
    nearest, shared = np.full(len(trains), -1), among.copy()
    nearest[trains] = np.argmin(distances, axis=0)
    for members in (nearest == corner for corner in range(len(distances))):
        if members.sum() >= _FEWEST:
            shared &= 2 * (yield from unfitted.uncalled_among(members)) <= members.sum()
    if not unfitted.ENOUGH <= shared.sum() <= (1 - _NOTICEABLE) * among.sum():
        return None
    calls, kept = (yield from unfitted.over_calls(among)), (yield from unfitted.over_calls(shared))
    return shared if unfitted.suit_everybody(shared, among, kept, calls) else None
