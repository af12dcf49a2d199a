"""What a plan will cost. The constants come from benchmarks/kernel.py and from profiles of small jobs."""

import math
import statistics
from collections.abc import Sequence
from dataclasses import dataclass

from kinmul.arithmetic.kernel import residue_type
from kinmul.data.chunks import row_bytes
from kinmul.planning.plan import SAMPLED, SCREEN, Plan
from kinmul.planning.pool import VNNI, WorkerView

# In raw multiply-adds, so that they scale with the worker's kernel.
BYTES = 4.2  # of residues under 2⁸
WORDS = 8.4  # under 2¹³, or under 2¹⁶ with genotypes
SPLIT_WORDS = 18.0  # under 2¹⁶
FLOATS = 40.0  # any larger
TERMS = 4.2  # one limb of a marker's term, for each block of A
WEIGHTED = 1.5  # a sparse matrix's screen, with the reordering of its markers
UNPACK = 50.0  # an entry of a share, each time it is laid out for the kernel
ENCODE = 70.0  # a genotype that goes into a coded share
MARKER_TERMS = 150_000.0  # for each marker of a task with terms: to make them, or to check by them
SKETCH = 50.0  # a genotype of a block that is checked
GATHER = 200.0  # a genotype of a block with a sampled screen: to add its margin, and copy it if drawn
GATHER_IN_POOL = 1000.0  # the same as measured on several machines: see journal/checks-and-copies.md
RECOUNT = 30.0  # a marker of a pair that survives that screen
COMBINE = 18.0  # a term of an interpolation
PANEL = 256  # the kernel pads a product's longer side to a multiple of this
# In seconds of one core.
MAKE_S, CHECK_S = 5e-9, 8e-9  # for an entry: to compress, hash and sync it; to read, test and sync it
SELECT_S = 1.5e-9  # in place of either, if one pass finds the few entries that are kept
TASK_S = 0.008  # whatever its size: messages, a file and its sync
MESSAGE_S = 0.0003
OWNER_S = 0.0004  # what a task costs the job's owner, which has one core: to deal it, hear of it, record it
# In seconds of waiting.
SLOT_S = 0.0008  # the driver calls the workers one after another
CONNECT_S = 0.02  # a TLS handshake, on machines that are busy with many others
JOB_S = 0.04
ROUND_TRIP_S = 0.06  # from a report to the next assignment, when the driver is busy
ENTRY_BYTES = 1.3  # of a compressed tile
COMPRESSED = 0.8  # of an input chunk's packed size, with common variants; with rare ones it is 0.52
# Every plan is priced as if this share of its rows had to be fetched. A plan must not depend on what is
# cached, or the next job would not find its rows where this one leaves them.
COLD_SHARE = 0.3
COLD_FETCHES = 2.0  # what a cold job loses, in the time that a spare's rows take on an otherwise idle link
SLOWEST_SPARE = 3
REPEATED = 2.0  # products' time, to notice that one is late and to make it elsewhere
PARITY_DEARER = 1.6  # than its relative price: a raw product has its discount, and needs no decoding
PARITY_SHARE = 0.03  # of a job's CPU, that parity may take beside repeats (journal/the-code-comes-free.md)
# A batch is late at half as long again as it should take, and is then made from its start. So at a fifth of
# the time that is left, its second try ends in good time.
BATCH_SHARE = 5
LONGEST_BATCH = 8  # stripes for each thread


@dataclass(frozen=True)
class Forecast:
    seconds: float  # on workers that have nothing else to do
    cpu_s: float
    bytes_moved: int
    table_bytes: int  # before compression
    multiply_adds: int
    cold_seconds: float = 0  # if they also have to fetch all their rows. Plans are not chosen by it
    effort: float = 0  # the multiply-adds that take as long as making and checking all its tiles and bands
    stall_s: float = 0  # to notice that a worker has stalled in its last product, and to make up for that


@dataclass(frozen=True)
class Timing:
    product_s: float  # of one stripe at one of the first pq points
    check_s: float  # to decode one tile if need be, and to check it
    first_fetch_s: float  # of all that a spare reads for its first stripes
    receiving_s: float = 0  # a sampled tile for each thread. A checker has only one link and one event loop


@dataclass(frozen=True)
class Capacity:
    """A pool as the planner sees it: so many typical workers."""

    workers: int
    cores: float
    threads: int
    core_rate: float
    has_bits: bool  # whether the kernel has lists of single bits, which give `Plan.discount`
    byte_price: float  # only VNNI multiplies bytes exactly; other kernels widen them to words
    memory_bytes: int  # a worker with less for each core runs fewer tasks at once
    least_memory_bytes: int  # of any worker, whatever its cores
    link_bytes_s: float
    gather_price: float

    @classmethod
    def of(cls, pool: Sequence[WorkerView]) -> "Capacity":
        threads = statistics.median_low(worker.threads for worker in pool)
        rate = statistics.median(worker.rate / worker.cores for worker in pool)
        return cls(
            workers=len(pool),
            cores=sum(min(worker.cores, threads) for worker in pool),
            threads=threads,
            core_rate=2.0 ** (round(2 * math.log2(rate)) / 2),  # so that a restart does not change the plans
            has_bits=statistics.median_low(w.kernel in (VNNI, "avx2") for w in pool),
            byte_price=statistics.median_high(BYTES if w.kernel == VNNI else WORDS for w in pool),
            memory_bytes=statistics.median_low(w.memory_bytes * threads // w.threads for w in pool),
            least_memory_bytes=min(worker.memory_bytes for worker in pool),
            link_bytes_s=pool[0].link_bytes_s,
            gather_price=GATHER_IN_POOL if len({worker.machine for worker in pool}) > 1 else GATHER,
        )

    def cores_for(self, workers: int) -> float:
        """Workers that share a core have all of it while their neighbours idle."""
        return min(workers * self.threads, self.cores)


def raw_products(plan: Plan) -> float:
    """How many ordinary products take as long as all of a tile's."""
    prices = {None: 1, SAMPLED: 1, SCREEN: WEIGHTED}
    return sum(prices.get(product.limb, TERMS) for product in plan.products[: plan.passes])


def recount_price(plan: Plan) -> float:
    """What a tile's maker and checker each spend beyond its coded products, in products of all markers."""
    if plan.sampling:  # a tile with too many survivors takes the full products
        return min(RECOUNT * plan.sampling.survivors, plan.most_products / 2)
    return plan.reducer.recount_price(plan.markers, plan.a.missing / plan.a.samples / plan.markers)


def unit_price(plan: Plan, point: int, byte_price: float = BYTES) -> float:
    """What this point pays for an entry and a marker of all its products, in raw multiply-adds."""
    left, right = plan.code.blocks_mixed(point)
    if plan.code.is_small(point):
        return min(left * right, max(2.0, plan.relative_price(point))) * raw_products(plan)
    one_raw = min(left, right) == 1
    return sum(
        min(left * right, _residue_price(one_raw, prime, byte_price))
        if each.limb in (None, SAMPLED)
        else left * TERMS
        for each, prime in plan.layers
        if not each.group
    )


def _residue_price(one_raw: bool, prime: int, byte_price: float) -> float:
    if prime < 1 << 8:
        return byte_price
    if prime < 1 << 16:
        return WORDS if one_raw or prime < 1 << 13 else SPLIT_WORDS
    return FLOATS


def row_prices(plan: Plan, point: int) -> tuple[float, float]:
    """To read and encode a row of this point's share of A, and of B, for each marker."""
    passes = plan.passes if plan.code.is_small(point) else len(plan.layers) // plan.reducer.matrices
    left, right = (
        passes * (UNPACK + ENCODE * blocks * (blocks > 1)) for blocks in plan.code.blocks_mixed(point)
    )
    return left, right


def price(plan: Plan, point: int, byte_price: float = BYTES) -> float:
    """The raw multiply-adds that a point pays for each entry and marker of its reply, encoding included."""
    tall, wide = plan.reply_shape
    left, right = row_prices(plan, point)
    padding = -(-max(tall, wide) // PANEL) * PANEL / max(tall, wide)
    return unit_price(plan, point, byte_price) * min(2, padding) + left / wide + right / tall


def tile_count(plan: Plan) -> int:
    down, across = plan.grid
    return down * (down + 1) // 2 if plan.symmetric else down * across


def piece_bytes(plan: Plan) -> int:
    return math.prod(plan.block_shape) * sum(residue_type(prime).itemsize for _, prime in plan.layers)


def timing(plan: Plan, pool: Sequence[WorkerView]) -> Timing:
    """The scheduler's first guesses. They take no discount, which common variants would use up."""
    return timing_for(plan, Capacity.of(pool))


def timing_for(plan: Plan, capacity: Capacity, discount: float = 1) -> Timing:
    entries, link = math.prod(plan.tile_shape) * len(plan.products), capacity.link_bytes_s
    work = math.prod(plan.reply_shape) * plan.multiplied_markers * price(plan, 0, capacity.byte_price)
    making_s, checking_s = (
        (SELECT_S, SELECT_S) if plan.least_entry > 0 or plan.sampling else (MAKE_S, CHECK_S)
    )
    product_s = discount * work / capacity.core_rate + TASK_S + plan.systematic * entries * making_s
    check_s = entries * (checking_s + ENTRY_BYTES / link) + TASK_S
    recount_s = recount_price(plan) * math.prod(plan.tile_shape) * plan.markers / capacity.core_rate
    product_s, check_s = product_s + recount_s * plan.systematic, check_s + recount_s
    if plan.splits_markers and not plan.sampling:  # each tile reads its rows from the disk, and sketches them
        rows_s = sum(plan.tile_shape) * plan.markers / capacity.core_rate
        sketches = plan.passes + 2 * bool(plan.rounding)
        product_s, check_s = product_s + UNPACK * rows_s, check_s + sketches * (UNPACK + SKETCH) * rows_s
    if plan.rounding:
        terms_s = plan.markers * MARKER_TERMS / capacity.core_rate
        product_s, check_s = product_s + terms_s, check_s + terms_s
    if not plan.systematic:
        terms = math.prod(plan.tile_shape) * len(plan.layers) * plan.needed
        check_s += plan.needed * (MESSAGE_S + piece_bytes(plan) / link) + terms * COMBINE / capacity.core_rate
        check_s += entries * MAKE_S + sum(plan.tile_shape) * plan.markers * SKETCH / capacity.core_rate
    rows = sum(side * bands for side, bands in zip(plan.tile_shape, plan.stripe_bands, strict=True))
    receiving_s = capacity.threads * (TASK_S + entries * ENTRY_BYTES / link) if plan.sampling else 0
    return Timing(product_s, check_s, 2 * rows * row_bytes(plan.markers) / link + 0.1, receiving_s)


def new_bands_s(plan: Plan, capacity: Capacity) -> float:
    """What a sampled product, or its check, takes longer on a worker to which both its bands are new.

    This is the least. The scheduler scales it by the pace that it measures.
    """
    row_s = plan.markers * GATHER / capacity.core_rate + row_bytes(plan.markers) / capacity.link_bytes_s
    return sum(plan.tile_shape) * row_s if plan.sampling else 0


def connecting_s(plan: Plan) -> float:
    """What a textbook code's decoder may need, to open a connection to each worker that has replied.

    If it were called late meanwhile, its substitute would open hundreds more, and so delay all the others.
    """
    return 0 if plan.systematic else plan.needed * CONNECT_S


def spare_slowness(plan: Plan, times: Timing) -> float:
    """A spare of a grid multiplies only in the time that checking the grid's tiles leaves it."""
    return 1 if outruns_spares(plan, times) else 1 / max(1 - _checking(plan, times), 1 / SLOWEST_SPARE)


def parity_pays(plan: Plan, times: Timing, threads: int) -> bool:
    """Whether the code is named, or parity is decoded before a repeat could be ordered, or is negligible."""
    spares = (plan.workers - plan.needed) * (plan.scheme == "polynomial")
    parity_s = plan.relative_price(plan.needed) * PARITY_DEARER * (times.product_s - TASK_S)
    is_negligible = 2 * spares * threads * plan.groups < PARITY_SHARE * tile_count(plan)  # for two rounds
    return spares > 0 and (plan.pinned or parity_s + times.check_s < ROUND_TRIP_S or is_negligible)


def outruns_spares(plan: Plan, times: Timing) -> bool:
    """Whether a grid makes tiles faster than its spares can receive or check them, as with few markers."""
    return _checking(plan, times) * max(1, times.receiving_s / times.check_s) > 1


def _checking(plan: Plan, times: Timing) -> float:
    """The share of a spare's time that checking a grid's tiles would take."""
    if not (plan.systematic and 1 < plan.needed < plan.workers):
        return 0
    return plan.needed * times.check_s / (plan.workers - plan.needed) / times.product_s


def region_rows(plan: Plan) -> float:
    """Of both cohorts together, in one group's part of the table, which is as square as it can be."""
    area = plan.a.samples * plan.b.samples / (2 if plan.symmetric else 1) / plan.groups
    short = min(math.sqrt(area), plan.a.samples, plan.b.samples)
    return short + area / short


def forecast(plan: Plan, pool: Sequence[WorkerView]) -> Forecast:
    return predict(plan, Capacity.of([worker for worker in pool if worker.live] or pool))


def predict(plan: Plan, capacity: Capacity, *, discounted: bool = False) -> Forecast:
    """Forecasts a plan's time by whichever resource of a coding group is busiest.

    That is all its cores together, one grid worker, a spare's checking or link, or the job's owner.
    Plans are compared `discounted`. Users are told the time without, which is that of common variants.
    """
    discount = plan.discount if discounted and capacity.has_bits else 1
    times, tiles, threads = timing_for(plan, capacity, discount), tile_count(plan), capacity.threads
    stripes = -(-plan.stripe_count // plan.groups)  # of the group that has most
    tiles_each = stripes * tiles / plan.stripe_count
    last_wave = min(stripes, threads * (plan.workers if plan.needed == 1 else 2))
    spares = plan.workers - plan.needed
    shared = stripes > last_wave and _checking(plan, times) > 1
    checkers = (
        (spares or plan.workers) if plan.systematic and plan.needed > 1 and not shared else plan.workers
    )
    parity_s = 0.0  # a grid's uses only cores that would be idle
    if not plan.systematic:
        parity_s = (
            last_wave * times.product_s * sum(map(plan.relative_price, range(plan.needed, plan.workers)))
        )
    elif plan.scheme == "replicated":
        parity_s = last_wave * times.product_s
    sketch_s = region_rows(plan) * plan.markers * plan.passes * SKETCH / capacity.core_rate
    gather_price = capacity.gather_price if plan.sampling else 0
    gather_s = region_rows(plan) * plan.markers * gather_price / capacity.core_rate
    checks_s = tiles_each * times.check_s + checkers * (sketch_s + gather_s)
    products = tiles_each if plan.systematic else stripes * plan.needed
    makers = (plan.p + plan.q) / 2 if plan.systematic and plan.needed > 1 else plan.workers  # of each row
    cpu_s = products * times.product_s + parity_s + checks_s + makers * gather_s
    crowding = plan.slots * threads / capacity.cores_for(plan.slots)
    waves = math.ceil((products / plan.workers if plan.systematic else last_wave) / threads)
    checking_s = checks_s / checkers / threads
    making_s = waves * times.product_s + checking_s * (checkers == plan.workers)  # its checks go first
    making_s += gather_s / min(plan.p, plan.q) / threads
    busy_s = crowding * max(cpu_s / (plan.workers * threads), making_s, checking_s)
    busy_s = max(busy_s, owner_s(plan, stripes, last_wave, threads, times.product_s / threads))
    fetched = region_rows(plan) * row_bytes(plan.markers) * COMPRESSED
    tail_s = times.check_s * (plan.needed if plan.systematic else 1) + times.product_s * (stripes > last_wave)
    seconds = JOB_S + plan.slots * SLOT_S + busy_s + COLD_SHARE * fetched / capacity.link_bytes_s + tail_s
    entries = tiles * math.prod(plan.tile_shape)
    readers = spares + (plan.p + plan.q) / 2 if plan.systematic else plan.workers
    moved = plan.groups * readers * fetched + entries * (ENTRY_BYTES + (not plan.systematic) * 4)
    work = int(entries * plan.multiplied_markers * raw_products(plan))
    cpu_s = plan.groups * cpu_s + plan.slots * TASK_S + COLD_SHARE * moved / capacity.link_bytes_s
    table_bytes = plan.reducer.expected_bytes(plan.a.samples, plan.b.samples)
    cold_s = seconds + COLD_FETCHES * fetched / capacity.link_bytes_s
    bands_s = plan.groups * (checkers + makers) * gather_s
    effort = (tiles * (times.product_s + times.check_s) + bands_s) * capacity.core_rate
    stall = REPEATED
    if parity_pays(plan, times, threads) and waves * threads >= stripes:  # the spares have only parity
        stall = min(stall, max(0, plan.relative_price(plan.needed) * PARITY_DEARER - waves))
    return Forecast(seconds, cpu_s, int(moved), table_bytes, work, cold_s, effort, stall * times.product_s)


def shortest_batch_s(plan: Plan) -> float:
    """If each of the job's workers ended a batch more often, its owner would fall behind."""
    return 2 * plan.slots * OWNER_S  # a product and its check


def owner_s(plan: Plan, stripes: int, last_wave: int, threads: int, stripe_s: float) -> float:
    """The CPU that the job's owner needs, if each group has so many stripes. See `scheduling/batching.py`."""
    if not plan.systematic:
        return plan.groups * stripes * (plan.needed + 2 * math.prod(plan.stripe_bands)) * OWNER_S
    least = max(threads, shortest_batch_s(plan) / stripe_s)
    shrinking = BATCH_SHARE * plan.workers / plan.needed  # so many batches, while what is left falls by e
    batches = shrinking * math.log1p((stripes - last_wave) / (shrinking * least))
    batches = max(batches, (stripes - last_wave) / (LONGEST_BATCH * threads))
    # A last tile has its check, and its share of the parity and of what `covering` adds.
    for_last = 3 if plan.scheme == "polynomial" and plan.workers > plan.needed else 2.5
    last_batches = min(last_wave, plan.workers if plan.needed == 1 else 2)
    return plan.groups * plan.needed * (2 * batches + for_last * last_batches) * OWNER_S
