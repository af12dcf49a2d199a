"""Choosing a job's code, fields and cuts: the candidate that the cost model likes best."""

import math
from bisect import bisect_left
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from functools import cache

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from kinmul.analyses.grm import GrmReducer
from kinmul.analyses.sampling import WEIGHTS
from kinmul.arithmetic.coding import field, grid
from kinmul.arithmetic.coding.code import Basis, root_order
from kinmul.arithmetic.kernel import GenotypeCoding
from kinmul.arithmetic.kernel.operand import CALLED, CENTRED, DOSAGE, KING
from kinmul.data.chunks import MAX_MARKERS
from kinmul.errors import Refused
from kinmul.planning import costs, lookups, search
from kinmul.planning.census import Census
from kinmul.planning.costs import Capacity
from kinmul.planning.layout import SIDES, layouts, most_tiles
from kinmul.planning.plan import SAMPLED, SCREEN, CohortFacts, Plan, Product, Request, is_lookup
from kinmul.planning.pool import WorkerView

MAX_WORKERS = 4096
LOSS = 0.05  # of workers, at random
SPARE_FRACTION = 0.12
OVERRUN_ODDS = 0.01  # that such a loss exceeds the spares
# Other jobs share the pool, so a second of all of it is worth this many seconds of one job's turnaround.
SHARING = 2.0
# Regions stay the same while a few workers come and go only if the number of groups does, so it
# goes in steps.
GROUP_COUNTS = (1, 2, 3, 4, 6, 8, 12, 16, 24, 32, 48, 64, 96, 128, 192, 256, 384, 512)
FULL_POOL_GAIN_S = 0.5  # what a job must gain to take every worker instead
DEFAULT_SIZES = (6, 7, 8)  # of a group with 2 x 2 blocks
BASELINE_SIZE = 3  # one to make a tile, one to take over from it and one to check, all holding its blocks
CRAMPED = 4  # a worker with so many times less memory than the typical one may be left out
PRIME_BITS = (8, 10, 14, 16, 20)


def plan(request: Request, pool: Sequence[WorkerView]) -> Plan:
    return plan_for(request, Census(pool))


def plan_for(request: Request, pool: Census) -> Plan:
    """The best plan for this pool. Raises `Refused` if no part of the pool could run the job."""
    _check_request(request)
    pool.require(request.workers or _fewest_workers(request))
    try:
        of_all = _best(request, capacity := _usable(request, pool), _codes(request, capacity.workers))
        return _without_the_cramped(request, pool, of_all, capacity) or of_all
    except Refused:
        if found := _for_a_part(request, pool.workers):
            return found
        if request.rounding and request.rounding.screen:  # which needs more memory
            return plan_for(replace(request, rounding=replace(request.rounding, screen=None)), pool)
        raise


def _without_the_cramped(request: Request, pool: Census, of_all: Plan, capacity: Capacity) -> Plan | None:
    """A plan that is quicker than `of_all`, whose tiles had to fit a few workers with very little memory."""
    if CRAMPED * capacity.least_memory_bytes >= capacity.memory_bytes:
        return None
    roomy = [each for each in pool.live if CRAMPED * each.memory_bytes >= capacity.memory_bytes]
    if len(roomy) <= (request.workers or _fewest_workers(request)) or len({w.machine for w in roomy}) < 2:
        return None
    with suppress(Refused):
        found = _best(request, theirs := Capacity.of(roomy), _codes(request, len(roomy)))
        if costs.predict(found, theirs).seconds < costs.predict(of_all, capacity).seconds:
            return found
    return None


def _for_a_part(request: Request, pool: Sequence[WorkerView]) -> Plan | None:
    """A plan without the workers that have least memory, and if need be with the code of a smaller pool.

    Whatever a part of the pool could run is tried here, so a worker that joins never gets a job refused.
    """
    ranked, tried = sorted(pool, key=lambda worker: -worker.memory_bytes), []
    for size in range(len(ranked), (request.workers or _fewest_workers(request)) - 1, -1):
        if (sizes := _sizes(request, size)) not in tried:
            tried.append(sizes)
            with suppress(Refused):
                for code in _codes(request, size):
                    if found := _on_the_roomiest(request, code, ranked):
                        return found
    return None


def _on_the_roomiest(request: Request, code: Plan, ranked: Sequence[WorkerView]) -> Plan | None:
    """A plan with this code for as many workers as have room for it. They are `ranked` by their memory."""

    @cache
    def attempt(count: int) -> Plan | None:
        with suppress(Refused):
            return _best(request, Capacity.of(ranked[:count]), [code])
        return None

    fewest = _fewest_workers(request) if request.workers else code.workers  # a named size cannot shrink
    if not attempt(fewest):
        return None
    more = range(fewest + 1, len(ranked) + 1)
    return attempt(fewest + bisect_left(more, True, key=lambda count: not attempt(count)))


def _best(request: Request, capacity: Capacity, drafts: Iterable[Plan]) -> Plan:
    """The cut and the number of groups, of any of these codes, that the cost model likes best."""

    def badness(candidate: Plan) -> float:
        forecast = costs.predict(candidate, capacity, discounted=True)
        odd = candidate.groups not in GROUP_COUNTS or _is_enlarged(candidate)
        seconds = forecast.seconds + forecast.stall_s  # the slowest jobs are those that meet a straggler
        return seconds + SHARING * forecast.cpu_s / capacity.cores + odd * FULL_POOL_GAIN_S

    codes = list(drafts)
    if not codes:
        raise Refused(
            "bad-input", "no primes of the size asked for serve this code; leave the choice to the planner"
        )
    best, least, too_many_tiles = None, math.inf, []
    for draft in codes:
        if best and best.slots <= capacity.workers / 2 and _is_enlarged(draft):
            continue
        choices, by_panel = [], _by_panel(draft, capacity)
        for cut in by_panel or layouts(draft, capacity):
            if (tiles := costs.tile_count(cut)) > most_tiles(cut):
                too_many_tiles.append((tiles, most_tiles(cut)))
                continue
            choices.append((cut, [cut.groups] if by_panel else _group_counts(request, cut, capacity)))
        if choices:
            score, candidate = search.cheapest(choices, badness, best.groups if best else 0)
            if score < least:
                best, least = candidate, score
    if best is None and too_many_tiles:
        tiles, most = min(too_many_tiles)
        raise Refused(
            "no-room",
            f"a table of {request.a.samples:,} x {request.b.samples:,} makes {tiles:,} tiles "
            f"on this pool, and a job may have {most:,}; check that the samples are the rows, and "
            "split them among several jobs",
        )
    if best is None:
        raise Refused(
            "no-room",
            f"no task with {request.a.markers:,} markers fits the {capacity.least_memory_bytes:,} bytes "
            "that the smallest worker has; use fewer markers or blocks, or raise worker.memory_bytes",
        )
    return best


def _by_panel(draft: Plan, capacity: Capacity) -> list[Plan]:
    """A lookup's cuts, with their groups."""
    if (side := draft.panel_side) is None or draft.pinned or not draft.systematic:
        return []
    most = max(1, min(capacity.workers // draft.workers, lookups.most_groups(draft, capacity)))
    groups = max(count for count in GROUP_COUNTS if count <= most)
    return lookups.cuts(replace(draft, groups=groups), side, capacity)


def _is_enlarged(plan: Plan) -> bool:
    """Whether its groups have more spares than usual, so as to take in the whole pool."""
    return not plan.pinned and plan.workers > DEFAULT_SIZES[0]


@cache
def spares(workers: int) -> int:
    """How many of so many workers must be spare."""
    count, within, exactly = 0, 0.0, (1 - LOSS) ** workers
    while (within := within + exactly) <= 1 - OVERRUN_ODDS:
        exactly *= (workers - count) / (count + 1) * LOSS / (1 - LOSS)
        count += 1
    return min(workers - 1, max(count, math.ceil(SPARE_FRACTION * workers)))


@cache
def workers_for(needed: int) -> int:
    """The fewest workers that leave enough spare beside `needed`."""
    return next(n for n in range(needed + 1, 2 * needed + 8) if n - spares(n) >= needed)


def products_of(request: Request) -> tuple[Product, ...]:
    if request.rounding and (weight := request.rounding.screen):
        return (Product(CENTRED, CENTRED, -weight, weight, SCREEN),)
    if request.sampling and (criterion := request.reducer.criterion()):  # the bounds hold for any draw
        low, high = (max(WEIGHTS) * request.a.markers * int(f(criterion.scores)) for f in (np.min, np.max))
        return (Product(criterion.coding, criterion.coding, low, high, SAMPLED),)
    codings = request.reducer.codings(has_missing=bool(request.a.missing or request.b.missing))
    missing_share = sum(side.missing / (side.samples * side.markers) for side in (request.a, request.b)) / 2
    few, many = sorted((request.a.samples, request.b.samples))
    if is_lookup(few, many, request.a.markers) and missing_share < 1 / 4:
        # The few all lack the same markers, so the bound needs no allowance for the worse samples.
        missing_share /= 2 - 4 * missing_share
    if request.reducer.screens(request.a.markers, missing_share):
        codings = codings[:1]
    bounds = request.rounding.bounds if request.rounding else ()
    if request.rounding and request.rounding.of_weights:
        bounds += request.rounding.of_weights.bounds
    products = [Product(CALLED, CALLED, -bound, bound, limb) for limb, bound in enumerate(bounds)]
    if isinstance(request.reducer, GrmReducer) and request.reducer.is_grouped:
        products += [Product(*each, 0, request.a.markers) for each in codings]
        return tuple(
            replace(each, group=group) for group in range(request.reducer.matrices) for each in products
        )
    if codings and (rounding := request.rounding) and rounding.leaves_out_some(request.a.markers):
        return (*products, Product(CALLED, CALLED, 0, request.a.markers, len(bounds)))  # the pairs' markers
    for left, right in codings:
        if left == KING:
            products.append(Product(left, right, -2 * request.a.markers, request.a.markers))
            continue
        bound = math.isqrt(_square_norm(request.a, left) * _square_norm(request.b, right))  # Cauchy-Schwarz
        products.append(Product(left, right, -bound if min(*left, *right) < 0 else 0, bound))
    return tuple(products)


def _square_norm(cohort: CohortFacts, coding: GenotypeCoding) -> int:
    """A proven bound on Σ coding(genotype)² for any sample."""
    bound = cohort.markers * max(value * value for value in coding)
    within_dosage = all(abs(value) <= dosage for value, dosage in zip(coding, DOSAGE, strict=True))
    return min(bound, cohort.max_square_norm) if within_dosage else bound


def _check_request(request: Request) -> None:
    a, b, p, q, workers = request.a, request.b, request.p, request.q, request.workers
    least, needed = _fewest_on_each_side(request), _fewest_blocks(request)
    problem = None
    if a.markers != b.markers:
        problem = (
            f"the cohorts have {a.markers:,} and {b.markers:,} markers; pass --align to use those they share"
        )
    elif a.markers > MAX_MARKERS:
        problem = f"with {a.markers:,} markers an entry could overflow int32; use at most {MAX_MARKERS:,}"
    elif any(value is not None and value < least for value in (p, q)):
        problem = f"p and q must be at least {least} here, not {p} and {q}"
    elif request.scheme != "polynomial" and needed > 1:
        problem = f"the {request.scheme} scheme has no blocks; leave out p and q"
    elif workers is not None and workers < max(2, needed):
        problem = (
            f"this code needs {max(2, needed)} workers (p·q, and never under 2), not {workers}; raise workers"
        )
    elif max(needed, workers or 0) > MAX_WORKERS:
        problem = f"a code may have at most {MAX_WORKERS:,} workers, not {max(needed, workers or 0):,}"
    elif request.prime_bits not in (None, *PRIME_BITS):
        problem = f"prime_bits must be one of {PRIME_BITS}, not {request.prime_bits}"
    if problem:
        raise Refused("bad-input", problem)


def _usable(request: Request, pool: Census) -> Capacity:
    """With too few alive just now, plan for those who will be back. The job waits for them in the queue."""
    if len(pool.live) < _fewest_workers(request):
        return Capacity.of(pool.workers)
    # If the living only just suffice the job can start, but its code must still have a spare point.
    if len(pool.live) == _fewest_blocks(request):
        return Capacity.of(pool.live + [worker for worker in pool.workers if not worker.live][:1])
    return pool.capacity


def _fewest_on_each_side(request: Request) -> int:
    return 2 if request.split_both and request.scheme == "polynomial" else 1


def _fewest_blocks(request: Request) -> int:
    least = _fewest_on_each_side(request)
    return (request.p or least) * (request.q or least)


def _fewest_workers(request: Request) -> int:
    return max(2, _fewest_blocks(request))


def _codes(request: Request, pool: int) -> Iterator[Plan]:
    """Plans with their codes chosen for a pool of this size, and their cuts and groups not yet."""
    products = products_of(request)
    span = max(product.high - product.low + 1 for product in products)
    same = request.a.digest == request.b.digest
    draft = Plan(
        a=request.a,
        b=request.b,
        products=products,
        reducer=request.reducer,
        rounding=request.rounding,
        centred_by=request.centred_by,
        counts_checksum=request.counts_checksum,
        counts_of_b=request.counts_of_b or UNSET,
        sampling=request.sampling or UNSET,
        scheme=request.scheme,
        basis="grid",
        p=1,
        q=1,
        workers=2,
        primes=grid_primes(span),
        block_shape=(1, 1),
        stripe_bands=(1, 1),
        symmetric=request.reducer.is_symmetric(same_genotypes=same),
        pinned=(request.p, request.q, request.workers) != (None, None, None),
    )
    for p, q, workers in _sizes(request, pool):
        on_grid = workers - p * q <= len(grid.spare_weights(p, q))
        if request.scheme != "polynomial":
            yield replace(draft, workers=workers)
        elif on_grid and request.basis in (None, "grid") and not request.prime_bits:
            yield replace(draft, p=p, q=q, workers=workers)
        elif request.basis == "grid":
            raise Refused(
                "bad-input",
                f"there is no grid code with {p} x {q} blocks on {workers} workers; leave out basis",
            )
        else:
            for basis, bits in _textbook_families(request, p, q):
                if primes := _primes(
                    span, workers, root_order(basis, p, q), bits, request.prime_bits is None
                ):
                    yield replace(draft, basis=basis, p=p, q=q, workers=workers, primes=primes)


def grid_primes(span: int) -> tuple[int, ...]:
    return grid.PRIMES[: 1 + sum(math.prod(grid.PRIMES[:count]) < span for count in (1, 2))]


def _textbook_families(request: Request, p: int, q: int) -> list[tuple[Basis, int]]:
    """Winners of journal/race-of-the-codes.md. Primes of a byte pay only when both sides are mixed."""
    families: list[tuple[Basis, int]] = [("lagrange", 16)]
    if p > 2 and q > 1:
        families.append(("monomial", 8))
    return sorted({(request.basis or basis, request.prime_bits or bits) for basis, bits in families})


def _sizes(request: Request, pool: int) -> list[tuple[int, int, int]]:
    """Candidates for (p, q, N) on a pool of this size."""
    if request.scheme != "polynomial":
        total = request.workers or pool
        return [(1, 1, total if total < 2 * BASELINE_SIZE else BASELINE_SIZE)]
    return (_named_sizes if request.p or request.q or request.workers else _default_sizes)(request, pool)


def _default_sizes(request: Request, pool: int) -> list[tuple[int, int, int]]:
    """Both inputs are split unless the pool or a cohort is too small for that."""
    few, many = sorted((request.a.samples, request.b.samples))
    if pool >= DEFAULT_SIZES[0] and is_lookup(few, many, request.a.markers):  # so the panel stays where it is
        return [(2, 2, DEFAULT_SIZES[0])]
    p, q = (2 if request.split_both or cohort.samples > SIDES[-1] else 1 for cohort in (request.a, request.b))
    if p * q >= pool and not request.split_both:
        p, q = (1, 1) if pool == 2 else (1, 2) if request.a.samples <= request.b.samples else (2, 1)
    most = min(pool, p * q + len(grid.spare_weights(p, q)))
    return [(p, q, size) for size in sorted({min(most, p * q + size - 4) for size in DEFAULT_SIZES})]


def _named_sizes(request: Request, pool: int) -> list[tuple[int, int, int]]:
    """As many blocks as leave enough workers spare, on whichever sides the request leaves open."""
    p, q, least = request.p, request.q, _fewest_on_each_side(request)
    workers = request.workers or min(pool, workers_for((p or 2) * (q or 2)))
    most = max(workers - spares(workers), _fewest_blocks(request))
    if not p:
        p = max(least, most // q) if q else max(least, math.isqrt(most))
    return [(p, q or max(least, most // p), workers)]


def _group_counts(request: Request, cut: Plan, capacity: Capacity) -> list[int]:
    if request.scheme != "polynomial" and request.workers:
        return [request.workers // cut.workers]
    most = 1 if cut.pinned else max(1, min(capacity.workers // cut.workers, cut.stripe_count))
    return sorted({most, *(count for count in GROUP_COUNTS if count <= most)})


@cache
def _largest_primes(bits: int, workers: int, order: int) -> tuple[int, ...]:
    primes = field.primes_below(1 << bits, least=workers + 1, order=order)
    return tuple(prime for prime, _ in zip(primes, range(6), strict=False))


def _primes(span: int, workers: int, order: int, bits: int, may_widen: bool) -> tuple[int, ...]:
    """The fewest primes of this size whose product reaches `span`; none if there are not enough."""
    candidates = _largest_primes(bits, workers, order)
    for count in range(1, len(candidates) + 1):
        if math.prod(candidates[:count]) >= span:
            return candidates[:count]
    return _primes(span, workers, order, 16, False) if may_widen else ()
