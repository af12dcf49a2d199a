"""A large set of samples of which no two are related: an independent set in the graph of related pairs.

Finding the largest is NP-hard. So each family, a connected part of the graph, is pruned by two greedy rules,
and the larger result is kept. One of them is the rule of `plink2 --king-cutoff`, with its order of ties, so
the set is never smaller than plink2's. journal/an-unrelated-set.md compares them with the optimum.
"""

import heapq
from array import array
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Set
from itertools import chain, filterfalse

Relatives = Mapping[int, Collection[int]]  # of each sample that has any, without repeats


def choose(
    samples: int,
    related: Iterable[tuple[int, int]],
    without: Collection[int] = (),
    preferred: Set[int] = frozenset(),
    exchanges: Iterable[tuple[int, int]] = (),
) -> list[int]:
    """The samples to keep, in order. Each of the others is in `without`, or related to one that is kept.

    A `preferred` sample gives way only to another preferred one. In each of the `exchanges`, the first sample
    takes the place of the second, unless it is related to another that is kept.
    """
    graph: defaultdict[int, array[int]] = defaultdict(lambda: array("i"))  # sets take twenty times the memory
    for first, second in related:
        if first not in without and second not in without:
            graph[first].append(second)
            graph[second].append(first)
    for sample, relatives in graph.items():
        graph[sample] = array("i", set(relatives))
    dropped = {*graph, *without}  # and not those that are kept, who may be millions
    rest: Relatives = graph
    if kept := _unrelated_in(_among(graph, graph.keys() & preferred)):
        rest = _among(graph, set(graph).difference(kept, *map(graph.__getitem__, kept)))
    kept |= _unrelated_in(rest)
    for better, worse in exchanges:
        if kept.intersection(graph[better]) == {worse}:
            kept ^= {better, worse}
            for freed in sorted(graph[worse], key=lambda sample: (sample not in preferred, sample)):
                if kept.isdisjoint(graph[freed]):
                    kept.add(freed)
    dropped -= kept
    return list(filterfalse(dropped.__contains__, range(samples)))


def _unrelated_in(graph: Relatives) -> set[int]:
    kept: set[int] = set()
    for family in _families(graph):
        kept |= max(
            keep_least_related(family, drop_most_related(family)), keep_least_related(family), key=len
        )
    return kept


def _among(graph: Relatives, samples: set[int]) -> Relatives:
    return {sample: array("i", samples.intersection(graph[sample])) for sample in samples}


def better_first(duplicates: Iterable[tuple[int, int]], called: Mapping[int, int]) -> list[tuple[int, int]]:
    """The pairs whose numbers of calls differ, as `exchanges`. Only samples in `called` take part."""
    ranked = [
        sorted(((called[sample], sample) for sample in pair), reverse=True)
        for pair in duplicates
        if all(sample in called for sample in pair)
    ]
    return [
        (better, other) for (more, better), (fewer, other) in sorted(ranked, reverse=True) if more > fewer
    ]


def drop_most_related(family: Relatives) -> set[int]:
    """Drops the relative of a sample that has only one, or else the sample that has most.

    Returns the rest.
    """
    left = {sample: len(relatives) for sample, relatives in family.items()}  # counts those who are left
    single = sorted(sample for sample, count in left.items() if count == 1)
    most = sorted((-count, sample) for sample, count in left.items())

    def drop(sample: int) -> None:
        del left[sample]
        for relative in filter(left.__contains__, family[sample]):
            left[relative] -= 1
            if left[relative] == 1:
                heapq.heappush(single, relative)

    while single or most:
        if single:
            if left.get(sample := heapq.heappop(single)):
                drop(next(filter(left.__contains__, family[sample])))
            continue
        queued, sample = heapq.heappop(most)
        if (count := left.get(sample)) and count == -queued:
            drop(sample)
        elif count:  # it has fallen since
            heapq.heappush(most, (-count, sample))
    return set(left)


def keep_least_related(family: Relatives, start: Iterable[int] = ()) -> set[int]:
    """Keeps those of `start`, and then always the sample that rules out the fewest others."""
    left = {sample: len(relatives) for sample, relatives in family.items()}  # counts those who are left
    queue = sorted((count, sample) for sample, count in left.items())
    kept = set()

    def keep(sample: int) -> None:
        kept.add(sample)
        gone = [sample, *filter(left.__contains__, family[sample])]
        for each in gone:
            del left[each]
        lost = Counter(filter(left.__contains__, chain.from_iterable(map(family.__getitem__, gone))))
        for relative, count in lost.items():
            left[relative] -= count
            heapq.heappush(queue, (left[relative], relative))
        if len(queue) > 2 * len(family):  # or else it would grow with the pairs
            queue[:] = sorted((count, each) for each, count in left.items())

    for sample in start:
        keep(sample)
    while queue:
        if (sample := heapq.heappop(queue)[1]) in left:  # counts only fall, so its first entry is its newest
            keep(sample)
    return kept


def _families(graph: Relatives) -> Iterator[Relatives]:
    seen: set[int] = set()
    for founder in graph:
        if founder not in seen:
            seen.add(founder)
            members = [founder]
            for sample in members:  # which grows meanwhile
                members += filterfalse(seen.__contains__, graph[sample])
                seen.update(graph[sample])
            yield {sample: graph[sample] for sample in members}
