"""Finding a good plan without pricing every candidate, of which a large pool has 1,500 for one job.

journal/small-jobs-on-a-large-pool.md says how seldom that misses the best, and by how little.
"""

from bisect import bisect_right
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from kinmul.planning.plan import Plan

FEW_COUNTS = 3  # of groups. With no more, every candidate is priced
SAMPLED_CUTS = 5  # that are priced at every count, to find where to begin
LEADING_CUTS = 4  # that are priced at the counts nearby

Choice = tuple[Plan, Sequence[int]]  # a cut, and the numbers of groups that it may have, in order


def cheapest(
    choices: Sequence[Choice], price: Callable[[Plan], float], groups: int = 0
) -> tuple[float, Plan]:
    """The best plan that is found by varying the cut and the number of groups in turn, and its price.

    It begins with so many `groups`, if given.
    """
    prices: dict[tuple[int, int], float] = {}  # by the cut's place among the choices, and the groups

    def priced(place: int, count: int) -> float:
        if (place, count) not in prices:
            prices[place, count] = price(replace(choices[place][0], groups=count))
        return prices[place, count]

    def near(place: int, count: int, steps: int) -> Sequence[int]:
        counts = choices[place][1]
        at = max(0, bisect_right(counts, count) - 1)
        return counts[max(0, at - steps) : at + steps + 1]

    def best() -> tuple[int, int]:
        return min(prices, key=lambda key: (prices[key], key))

    are_few = all(len(counts) <= FEW_COUNTS for _, counts in choices)
    if are_few or not groups:
        for place in range(0, len(choices), 1 if are_few else -(-len(choices) // SAMPLED_CUTS)):
            for count in choices[place][1][:: -1 if are_few else -2]:
                priced(place, count)
        groups = best()[1]
    tried = set()
    while groups not in tried:
        tried.add(groups)
        ranked = sorted((priced(place, *near(place, groups, 0)), place) for place in range(len(choices)))
        for _, place in ranked[:LEADING_CUTS]:
            for count in near(place, groups, 2):
                priced(place, count)
        groups = best()[1]
    place, groups = best()
    return prices[place, groups], replace(choices[place][0], groups=groups)
