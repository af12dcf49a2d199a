"""Cuts a lookup by its panel alone, so that each worker gets the same rows of it whatever is looked up.

Fetching a panel takes far longer than any lookup in it. So the cost model, which would give fewer samples
fewer groups and longer tiles, chooses only the tiles' other side. See journal/lookups-in-a-resident-panel.md.
"""

import math

from msgspec.structs import replace

from kinmul.data.chunks import row_bytes
from kinmul.planning.costs import Capacity
from kinmul.planning.layout import LARGEST_RAW_TILE, SIDES, even_block, fits, typical_budget
from kinmul.planning.plan import TABLE_ROWS, Plan

REGION_BYTES = 64 << 20  # for each group. The largest lookup passes that in a quarter of a second
GROUP_BYTES = 5 << 19  # take as long to fetch as a further group costs the job's owner
ENOUGH_GROUPS = 64  # each costs the owner about 5 ms, which is then more than it saves any lookup
BLOCK_BYTES = 100 << 20  # at most. By 512 samples that takes 0.2 s, and its sketch is small beside it
ENTRY_BYTES = 100  # of memory, that leave any reducer room to check a tile of 512 samples by a block
PATCH_ROWS = 32  # a tile whose sides are multiples of this is unpacked without a copy


def most_groups(draft: Plan, capacity: Capacity) -> int:
    """A small panel is seldom resident, and so gets smaller regions. A large one must stay in memory."""
    size = max(draft.a.samples, draft.b.samples) * row_bytes(draft.markers)
    budget = typical_budget(capacity, capacity.threads)
    wanted = max(1, size // REGION_BYTES, math.isqrt(size // GROUP_BYTES))
    return min(wanted, max(ENOUGH_GROUPS, size // (budget.recent_inputs + budget.lent_to_inputs)))


def cuts(draft: Plan, side: int, capacity: Capacity) -> list[Plan]:
    """For a draft with its groups, whose panel is on this side. Empty if the workers have too little room."""
    budget, (a, b) = typical_budget(capacity, capacity.threads), (draft.a.samples, draft.b.samples)
    (many, few), blocks = (a, b)[:: 1 - 2 * side], (draft.p, draft.q)[:: 1 - 2 * side]
    rows = min(BLOCK_BYTES, budget.one_product // 4) // row_bytes(draft.markers)
    rows = min(rows, budget.one_tile_task // (ENTRY_BYTES * TABLE_ROWS))
    if (longest := min(SIDES[0], rows - rows % TABLE_ROWS)) == 0:
        return []
    makers = draft.groups * (blocks[0] if draft.needed > 1 else draft.workers)
    length = even_block(many, 2 * makers * capacity.threads, longest, TABLE_ROWS // 2)
    length = max(length, min(TABLE_ROWS // 2, even_block(many, blocks[0], longest, 8)))  # less is padded
    breadths = {
        even_block(few, blocks[1], each, min(each, PATCH_ROWS))
        for each in SIDES
        if each * length <= LARGEST_RAW_TILE
    }
    shapes = ((breadth, length) if side else (length, breadth) for breadth in sorted(breadths))
    plans = (replace(draft, block_shape=shape, stripe_bands=(draft.p, draft.q)) for shape in shapes)
    return [plan for plan in plans if fits(plan, budget, capacity.least_memory_bytes)]
