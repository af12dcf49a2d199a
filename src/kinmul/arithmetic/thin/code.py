"""The code of a step, over the integers.

A product's outputs are cut into k blocks. The first k points hold one block each. Up to two spares hold the
value and the slope at x = 1 of the polynomial Σ block[i]·xⁱ⁺¹, so their weights are 1, 1, 1, … and 1, 2, 3,
…. Any k replies then give all blocks, and a spare's entries still fit the byte that the kernel multiplies.
"""

from collections.abc import Mapping

import numpy as np

from kinmul.arithmetic.thin.step import Sums

MOST_BLOCKS, MOST_SPARES = 10, 2  # so an entry is at most 2 · (1 + 2 + … + 10) = 110


def weights(blocks: int, point: int) -> dict[int, int]:
    """The weight of each block that the share at this point has."""
    if point < blocks:
        return {point: 1}
    return {block: (block + 1) ** (point - blocks) for block in range(blocks)}


def decode(blocks: int, replies: Mapping[int, Sums]) -> list[Sums]:
    """Each block's sums, from the replies of exactly `blocks` points."""
    if len(replies) != blocks:
        raise ValueError(f"{len(replies)} replies do not decode {blocks} blocks")
    found = {point: reply for point, reply in replies.items() if point < blocks}
    lost, rests = [block for block in range(blocks) if block not in found], []
    for point in sorted(replies.keys() - found.keys()):
        rests.append(rest := np.array(replies[point]))
        for block, reply in found.items():
            weight = weights(blocks, point)[block]
            rest -= reply if weight == 1 else weight * reply
    if len(lost) == 1:
        weight = weights(blocks, max(replies))[lost[0]]
        found[lost[0]] = rests[0] if weight == 1 else rests[0] // weight
    elif lost:
        found[lost[1]] = (rests[1] - (lost[0] + 1) * rests[0]) // (lost[1] - lost[0])
        found[lost[0]] = rests[0] - found[lost[1]]
    return [found[block] for block in range(blocks)]
