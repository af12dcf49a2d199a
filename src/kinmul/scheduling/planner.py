"""Choosing a job's code, fields and cuts: the candidate that the cost model likes best."""

import math
from collections.abc import Iterator, Sequence
from functools import cache

import msgspec

from kinmul.coding import field
from kinmul.coding.code import Basis, root_order
from kinmul.errors import Refused
from kinmul.genotypes import kinship
from kinmul.genotypes.chunks import MAX_MARKERS
from kinmul.kernel import Lens
from kinmul.kernel.operand import DOSAGE
from kinmul.scheduling import costs
from kinmul.scheduling.costs import Capacity
from kinmul.scheduling.layout import layouts
from kinmul.scheduling.plan import Cohort, Plan, Product, Request
from kinmul.scheduling.pool import WorkerView

MAX_WORKERS = 4096
SMALLEST_TEAM = 16  # in smaller ones, too many would be spare
LOSS = 0.05  # of workers, at random
SPARE_FRACTION = 0.12
OVERRUN_ODDS = 0.01  # that such a loss exceeds the spares
# Other jobs share the pool, so a second of all of it is worth this many seconds of one job's turnaround.
SHARING = 2.0
# While they are running, a second of one worker costs them this much more, since each waits for its slowest.
CROWDING = 0.12
CROWDED = 0.3  # the share of machines at work from which all of that is charged
PRIME_BITS = (8, 10, 14, 16, 20)


def plan(request: Request, pool: Sequence[WorkerView]) -> Plan:
    """Raises `Refused` if there is no such code, or if this pool could never run it."""
    _check_request(request, len(pool))
    capacity = Capacity.of(_usable(request, pool), (request.a, request.b))
    cpu_price = SHARING / capacity.cores + CROWDING * min(1, capacity.busy / CROWDED) / capacity.slots

    def badness(candidate: Plan) -> float:
        forecast = costs.predict(candidate, capacity)
        return forecast.seconds + cpu_price * forecast.cpu_s

    drafts = list(_drafts(request, capacity))
    if not drafts:
        raise Refused(
            "bad-input", "no primes of the size asked for serve this code; leave the choice to the planner"
        )
    best, least = None, math.inf
    for draft in sorted(drafts, key=lambda draft: -draft.seats):
        if costs.least_seconds(draft, capacity) * (1 + cpu_price * capacity.cores_for(draft.seats)) < least:
            for candidate in layouts(draft, capacity):
                if (score := badness(candidate)) < least:
                    best, least = candidate, score
    if best is None:
        raise Refused(
            "no-room",
            f"no task with {request.a.markers:,} markers fits the {capacity.memory_bytes:,} bytes "
            "that the smallest worker has; use fewer markers or blocks, or raise worker.memory_bytes",
        )
    return best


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
    lenses: Sequence[tuple[Lens, Lens]] = [(DOSAGE, DOSAGE)]
    if request.reducer.kind == "kinship":
        lenses = kinship.lenses(bool(request.a.missing or request.b.missing))
    products = []
    for left, right in lenses:
        bound = math.isqrt(_square_norm(request.a, left) * _square_norm(request.b, right))  # Cauchy-Schwarz
        products.append(Product(left, right, -bound if min(*left, *right) < 0 else 0, bound))
    return tuple(products)


def _square_norm(cohort: Cohort, lens: Lens) -> int:
    """A proven bound on Σ lens(genotype)² for any sample."""
    bound = cohort.markers * max(value * value for value in lens)
    within_dosage = all(abs(value) <= dosage for value, dosage in zip(lens, DOSAGE, strict=True))
    return min(bound, cohort.max_square_norm) if within_dosage else bound


def _check_request(request: Request, registered: int) -> None:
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
    elif request.scheme == "uncoded" and needed > 1:
        problem = "the uncoded scheme has no blocks; leave out p and q"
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
    if registered < (wanted := workers or _fewest_workers(request)):
        raise Refused(
            "too-few-workers",
            f"this job needs {wanted} workers and the pool has {registered}; add workers or ask for fewer",
        )


def _usable(request: Request, pool: Sequence[WorkerView]) -> Sequence[WorkerView]:
    """With too few alive just now, plan for those who will be back. The job waits for them in the queue."""
    live = [worker for worker in pool if worker.live]
    if len(live) < _fewest_workers(request):
        return pool
    # If the living only just suffice the job can start, but its code must still have a spare point.
    absent = [worker for worker in pool if not worker.live]
    return live + absent[:1] if len(live) == _fewest_blocks(request) else live


def _fewest_on_each_side(request: Request) -> int:
    return 2 if request.split_both and request.scheme != "uncoded" else 1


def _fewest_blocks(request: Request) -> int:
    least = _fewest_on_each_side(request)
    return (request.p or least) * (request.q or least)


def _fewest_workers(request: Request) -> int:
    return max(2, _fewest_blocks(request))


def _drafts(request: Request, capacity: Capacity) -> Iterator[Plan]:
    """Plans with their codes chosen and their cuts not yet."""
    products = products_of(request)
    span = max(product.high - product.low + 1 for product in products)
    same = request.a.digest == request.b.digest
    draft = Plan(
        a=request.a,
        b=request.b,
        products=products,
        reducer=request.reducer,
        scheme=request.scheme,
        basis="monomial",
        p=1,
        q=1,
        workers=2,
        primes=(65521 if span <= 65521 else 2**31 - 1,),  # uncoded replies are only stored in these
        grain=(1, 1),
        stripe_bands=(1, 1),
        symmetric=same if request.reducer.kind == "table" else request.reducer.within,
        pinned=(request.p, request.q, request.workers) != (None, None, None),
    )
    if request.scheme == "uncoded":
        for workers in _pool_sizes(request, capacity):
            yield msgspec.structs.replace(draft, workers=workers)
        return
    for p, q, workers, teams in sorted({*_codes(request, capacity), *_teamed_codes(request, capacity)}):
        for basis, bits in _families(request, p, q):
            if primes := _primes(span, workers, root_order(basis, p, q), bits, request.prime_bits is None):
                yield msgspec.structs.replace(
                    draft, basis=basis, p=p, q=q, workers=workers, primes=primes, teams=teams
                )


def _families(request: Request, p: int, q: int) -> list[tuple[Basis, int]]:
    """Winners of journal/race-of-the-codes.md. Primes of a byte pay only when both sides are mixed."""
    families: list[tuple[Basis, int]] = [("lagrange", 16)]
    if p > 2 and q > 1:
        families.append(("monomial", 8))
    return sorted({(request.basis or basis, request.prime_bits or bits) for basis, bits in families})


def _pool_sizes(request: Request, capacity: Capacity) -> list[int]:
    """The values of N worth trying: about two to each doubling, down from the whole pool."""
    if request.workers:
        return [request.workers]
    most = min(capacity.workers, MAX_WORKERS)
    # A code of one block is mere repetition, so the smallest has two wherever the pool allows.
    least = min(most, max(workers_for(max(2, _fewest_workers(request))), min(capacity.machines, 6)))
    sizes = {round(most / 1.5**step) for step in range(24)} | {capacity.machines, least}
    return sorted(size for size in sizes if least <= size <= most)


def _codes(request: Request, capacity: Capacity) -> Iterator[tuple[int, int, int, int]]:
    """Candidates for (p, q, N, teams), with one team."""
    if request.p and request.q:
        yield (
            request.p,
            request.q,
            request.workers or min(workers_for(request.p * request.q), capacity.workers),
            1,
        )
        return
    least = _fewest_on_each_side(request)
    for workers in _pool_sizes(request, capacity):
        most = max(workers - spares(workers), (request.p or least) * (request.q or least))
        if request.p:
            splits = [(request.p, most // request.p)]
        elif request.q:
            splits = [(most // request.q, request.q)]
        else:
            splits = _splits(most, least, request, capacity)
        for p, q in splits:
            # Workers that the split leaves over are more spares, unless they are many.
            yield p, q, request.workers or min(workers, workers_for(p * q) + 1), 1


def _teamed_codes(request: Request, capacity: Capacity) -> Iterator[tuple[int, int, int, int]]:
    """Teams divide the cohort that would be read whole, so that a worker fetches about as much of each."""
    if request.p or request.q or request.workers:
        return
    for seats in _pool_sizes(request, capacity):
        for p, q in _splits(SMALLEST_TEAM, _fewest_on_each_side(request), request, capacity)[:1]:
            whole, split = (request.a, request.b) if p <= q else (request.b, request.a)
            teams = min(seats // SMALLEST_TEAM, round(math.sqrt(seats * whole.samples / split.samples / 2)))
            if teams > 1:
                workers = seats // teams
                many = (workers - spares(workers)) // min(p, q)
                yield (p, many, workers, teams) if p <= q else (many, q, workers, teams)


def _splits(most: int, least: int, request: Request, capacity: Capacity) -> list[tuple[int, int]]:
    """Ways to have nearly `most` blocks."""
    if least == 1 and request.a.digest == request.b.digest:
        return [(1, most)]  # this way round a triangle ends with its shortest stripes, which are soon stored
    if least == 1:  # everybody holds one cohort whole: the smaller, or one that they have already
        ways = sorted([(request.a, (1, most)), (request.b, (most, 1))], key=lambda way: way[0].samples)
        return [
            split for at, (whole, split) in enumerate(ways) if not at or capacity.holding[whole.digest] > most
        ]
    return [(2, most // 2)]  # each further block of A costs more CPU, and all read the whole of A anyway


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
