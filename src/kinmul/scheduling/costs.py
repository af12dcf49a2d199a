"""What a plan will cost. The constants are measured; journal/cost-model.md says how."""

import math
import statistics
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass

from kinmul.genotypes.chunks import chunk_rows, row_bytes
from kinmul.kernel import residue_type
from kinmul.scheduling.plan import Cohort, Plan
from kinmul.scheduling.pool import VNNI, WorkerView

# In raw multiply-adds, so that they scale with the worker's kernel.
BYTES = 4.2  # a multiply-add of residues under 2⁸
WORDS = 8.4  # under 2¹³, or under 2¹⁶ with genotypes
SPLIT_WORDS = 18.0  # under 2¹⁶
FLOATS = 40.0  # any larger
DENSE = 2.5  # of genotypes with too few zeros to skip
UNPACK = 50.0  # an entry of a share, each time it is laid out for the kernel
ENCODE = 70.0  # a genotype that goes into a coded share
SKETCH = 100.0  # a genotype of a band that is checked
COMBINE = 18.0  # a term of an interpolation
DEAR = 3.0  # times the cheapest point's price, above which a point only insures a job's end
RAGGED = 1.5  # tasks' time that a job's end takes beyond an even share, waiting for its slowest worker
STRAYING = 1.5  # times its own region that an uncoded worker reads, to check and to help others
USUAL_SQUARE = 0.33  # a marker's part of the largest squared norm, in the cohorts that workers' rates are for
# In seconds of one core.
ENTRY_S = 40e-9  # to place, compress, store, read back and test an entry
CHUNK_S = 0.012  # whatever its size
MESSAGE_S = 0.0003
TASK_S = 0.003
# In seconds of waiting.
SEAT_S = 0.0006  # the coordinator briefs workers one after another
JOB_S = 0.06


@dataclass(frozen=True)
class Forecast:
    seconds: float  # on workers that have nothing else to do
    cpu_s: float
    bytes_moved: int
    table_bytes: int  # before compression
    multiply_adds: int


@dataclass(frozen=True)
class Capacity:
    """A pool as the planner sees it: so many typical workers."""

    workers: int
    machines: int
    cores: float
    slots: int
    core_rate: float
    byte_price: float  # only VNNI multiplies bytes exactly; other kernels widen them to words
    memory_bytes: int
    link_bytes_s: float  # a byte moved is also counted as a core's time for that long
    holding: Counter[str]  # workers that have each cohort, and that have a team's part of it
    busy: float  # the share of machines that have work

    @classmethod
    def of(cls, pool: Sequence[WorkerView], cohorts: Sequence[Cohort]) -> "Capacity":
        slots = statistics.median_low(worker.slots for worker in pool)
        names = {name for each in cohorts for name in (each.digest, part_of(each.digest))}
        machines = {worker.machine for worker in pool}
        # Of those that share a core a job takes one, so they count once.
        held = {
            (name, w.machine if w.cores < 1 else n) for n, w in enumerate(pool) for name in names & w.cached
        }
        return cls(
            workers=len(pool),
            machines=len(machines),
            cores=sum(worker.cores for worker in pool),
            slots=slots,
            core_rate=statistics.median(worker.rate / worker.cores for worker in pool),
            byte_price=statistics.median_high(BYTES if w.kernel == VNNI else WORDS for w in pool),
            memory_bytes=min(worker.memory_bytes * slots // worker.slots for worker in pool),
            link_bytes_s=pool[0].link_bytes_s,
            holding=Counter(name for name, _ in held),
            busy=len({worker.machine for worker in pool if worker.backlog_s}) / len(machines),
        )

    def cores_for(self, workers: int) -> float:
        """Workers that share a core have all of it while their neighbours idle."""
        return min(workers * self.slots, self.cores)


def unit_price(plan: Plan, point: int, byte_price: float = BYTES) -> float:
    """What this point pays for an entry and a marker in all its layers, in raw multiply-adds."""
    left, right = plan.code.blocks_mixed(point)
    one_by_one = left * right * _raw_price(plan)
    if plan.code.is_small(point):
        return one_by_one * len(plan.products)
    one_raw = min(left, right) == 1
    return sum(min(one_by_one, _residue_price(one_raw, prime, byte_price)) for _, prime in plan.layers)


def _raw_price(plan: Plan) -> float:
    """The kernel skips zeros, and the norms tell roughly how many there are."""
    square = (plan.a.max_square_norm + plan.b.max_square_norm) / (2 * plan.markers)
    return min(DENSE, max(1.0, square / USUAL_SQUARE))


def _residue_price(one_raw: bool, prime: int, byte_price: float) -> float:
    if prime < 1 << 8:
        return byte_price
    if prime < 1 << 16:
        return WORDS if one_raw or prime < 1 << 13 else SPLIT_WORDS
    return FLOATS


def band_prices(plan: Plan, point: int) -> tuple[float, float]:
    """To read and encode a row of this point's share of A, and of B, for each marker."""
    mixed = plan.code.blocks_mixed(point)
    if plan.code.is_small(point):
        passes = len(plan.products) * math.prod(mixed)
        return UNPACK * passes, UNPACK * passes
    left, right = (len(plan.layers) * (UNPACK + ENCODE * blocks * (blocks > 1)) for blocks in mixed)
    return left, right


def price(plan: Plan, point: int, byte_price: float = BYTES) -> float:
    """The raw multiply-adds that a point pays for each entry and marker of its pieces, encoding included."""
    tall, wide = (grain * bands for grain, bands in zip(plan.grain, plan.stripe_bands, strict=True))
    left, right = band_prices(plan, point)
    return unit_price(plan, point, byte_price) + left / wide + right / tall


def chunk_count(plan: Plan) -> int:
    down, across = plan.grid
    return down * (down + 1) // 2 if plan.symmetric else down * across


def piece_bytes(plan: Plan) -> int:
    return math.prod(plan.grain) * sum(residue_type(prime).itemsize for _, prime in plan.layers)


def chore_seconds(plan: Plan, core_rate: float, link_bytes_s: float) -> float:
    """To decode and check one chunk."""
    entries = math.prod(plan.chunk_shape)
    both_raw = plan.code.blocks_mixed(0) == (1, 1)
    terms = 0 if both_raw else plan.needed
    gather = plan.needed * (MESSAGE_S + piece_bytes(plan) / link_bytes_s)
    decode = gather + entries * len(plan.layers) * terms * COMBINE / core_rate
    sketch = len(plan.products) * sum(plan.chunk_shape) * plan.markers * SKETCH / core_rate
    decodes = 1 if plan.reducer.kind == "table" else 2
    return decodes * decode + sketch + entries * ENTRY_S + CHUNK_S


def reads_whole(plan: Plan, side: int) -> bool:
    """Whether every point reads all of A (side 0), or of B."""
    return plan.needed > 1 and plan.code.blocks_mixed(0)[side] == (plan.p, plan.q)[side]


def unread_bytes(plan: Plan) -> int:
    """A chunk's checker must first fetch the whole of any band of which it has multiplied only a block."""
    if plan.a.digest == plan.b.digest and plan.teams == 1 and (reads_whole(plan, 0) or reads_whole(plan, 1)):
        return 0
    rows = sum(plan.chunk_shape[side] for side in (0, 1) if not reads_whole(plan, side))
    return rows * row_bytes(plan.markers)


def part_of(digest: str) -> str:
    """How a worker lists a cohort of which it has read only its team's rows."""
    return f"{digest}/part"


def warm_names(plan: Plan, digest: str) -> set[str]:
    """A worker that lists one of these probably has all that this plan needs of the cohort."""
    return {digest, part_of(digest)} if _regions(plan) > 1 else {digest}


def kept(plan: Plan) -> dict[str, int]:
    """The names under which a worker of this plan lists what it has read, with their bytes."""
    parts = _regions(plan)
    cohorts = [cohort for side, cohort in enumerate((plan.a, plan.b)) if reads_whole(plan, side)]
    return {
        each.digest if parts == 1 else part_of(each.digest): each.samples * row_bytes(each.markers) // parts
        for each in cohorts or [max(plan.a, plan.b, key=lambda cohort: cohort.samples)]
    }


def _regions(plan: Plan) -> int:
    return plan.seats if plan.needed == 1 else plan.teams


def fetch_bytes(plan: Plan) -> dict[str, float]:
    """Of each cohort, what a typical worker of this plan must hold."""
    step = chunk_rows(plan.markers)
    needs: dict[str, float] = {}
    for side, (cohort, blocks) in enumerate(zip((plan.a, plan.b), (plan.p, plan.q), strict=True)):
        part = max(1 / plan.teams, plan.stripe_bands[side] / plan.grid[side])
        if plan.needed == 1:
            # Its region is as square as the table allows.
            square = math.sqrt(plan.a.samples * plan.b.samples / plan.workers) / cohort.samples
            least = max(1 / plan.workers, plan.stripe_bands[side] / plan.grid[side])
            part = min(1, STRAYING * max(square, least))
        elif not reads_whole(plan, side):
            # Chunks are fetched whole, so a block that begins within one brings its neighbours' rows along.
            overlap = step / plan.grain[side] if plan.grain[side] % step else 0
            checked = 2 / plan.workers
            insured = (1 - plan.needed / plan.workers) * plan.stripe_bands[side] / plan.grid[side]
            part = min(1, (1 + overlap) / blocks + checked + insured)
        needs[cohort.digest] = max(
            needs.get(cohort.digest, 0), part * cohort.samples * row_bytes(plan.markers)
        )
    return needs


def first_guesses(plan: Plan, workers: Sequence[WorkerView]) -> tuple[float, float]:
    """Generous seconds for a piece at a price of one, and for a step of a chunk, until some are timed."""
    slot_rate = statistics.median(worker.rate / worker.slots for worker in workers)
    cold_s = 0.2 / math.prod(plan.stripe_bands) / price(plan, 0)
    return 1.5 * math.prod(plan.grain) * plan.markers / slot_rate + cold_s, chore_seconds(
        plan, slot_rate, workers[0].link_bytes_s
    )


def forecast(plan: Plan, pool: Sequence[WorkerView]) -> Forecast:
    return predict(plan, Capacity.of([worker for worker in pool if worker.live] or pool, (plan.a, plan.b)))


def least_seconds(draft: Plan, capacity: Capacity) -> float:
    """What the multiplying alone takes, however the table is cut."""
    work = draft.a.samples * draft.b.samples * draft.markers / (2 if draft.symmetric else 1)
    return work * unit_price(draft, 0) / capacity.core_rate / capacity.cores_for(draft.seats)


def predict(plan: Plan, capacity: Capacity) -> Forecast:
    workers, needed, chunks = plan.seats, plan.needed, chunk_count(plan)
    cores = capacity.cores_for(workers)
    slots = workers * capacity.slots
    piece_s = math.prod(plan.grain) * plan.markers / capacity.core_rate
    first, last = (price(plan, point, capacity.byte_price) for point in (0, plan.workers - 1))
    stripes = max(1, chunks / math.prod(plan.stripe_bands))
    task_s = piece_s * chunks / stripes * first + TASK_S

    # The spares' part of the work, and how much of it is wasted: see `stripes`.
    useful_s = stripes * needed * task_s
    spares = 0 if plan.scheme == "uncoded" else plan.workers - needed
    ending_s = spares * min(stripes, capacity.slots * plan.teams) * task_s
    throughout_s = useful_s * spares / needed * (1 - first / last)
    surplus_s = max(
        ending_s, min(throughout_s, ending_s * last / first) if last > DEAR * first else throughout_s
    )
    chore_s = chore_seconds(plan, capacity.core_rate, capacity.link_bytes_s)
    held = {
        c.digest: max(capacity.holding[name] for name in warm_names(plan, c.digest)) for c in (plan.a, plan.b)
    }
    # A team with one stripe more than the others keeps them all waiting.
    uneven = math.ceil(stripes / plan.teams - 0.01) * plan.teams / stripes if plan.teams > 1 else 1
    fetched = sum(size * max(0, 1 - held[digest] / workers) for digest, size in fetch_bytes(plan).items())
    cpu_s = useful_s + surplus_s + chunks * chore_s + workers * (fetched / capacity.link_bytes_s + TASK_S)

    crowding = max(1, min(slots, stripes * plan.workers) / cores)
    ragged = RAGGED * min(1, math.log2(workers) / 4)  # it was fitted to 16; the slowest of fewer is less slow
    busy_s = max(uneven * cpu_s / cores + ragged * task_s * crowding, task_s * crowding)
    seconds = JOB_S + workers * SEAT_S + max(busy_s, fetched / capacity.link_bytes_s + task_s) + chore_s
    seconds += unread_bytes(plan) / capacity.link_bytes_s
    entries = chunks * math.prod(plan.chunk_shape)
    moved = workers * fetched + chunks * needed * piece_bytes(plan) + 3 * entries
    work = entries * plan.markers * len(plan.products)
    return Forecast(seconds, cpu_s, int(moved), 4 * plan.a.samples * plan.b.samples, work)
