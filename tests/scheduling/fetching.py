"""`timed.py` with cold workers, which fetch each band of rows before they use it, and count those bytes."""

import math
from collections import Counter, OrderedDict, defaultdict
from functools import cache

from kinmul.data.chunks import row_bytes
from kinmul.protocol.tasks import IDLE_TIME, Multiply
from tests.scheduling.timed import Timed


class Fetching(Timed):
    """A worker fetches one band at a time, in the order of its tasks. Its cache drops the least used."""

    def __init__(self, plan, pool, bytes_s, cache_bytes=math.inf, **options):
        super().__init__(plan, pool, **options)
        self.bytes_s, self.band_bytes = bytes_s, max(plan.tile_shape) * row_bytes(plan.markers)
        self.room = cache_bytes / self.band_bytes
        self.fetched = defaultdict(Counter)  # bytes, by worker and by the kind of task that wanted them first
        self.cached, self.ever = defaultdict(OrderedDict), defaultdict(set)  # bands, by worker
        self.wanted = defaultdict(dict)  # by worker and band: the tasks that wait for it
        self.receiving, self.bands = set(), cache(self._bands)

    def _bands(self, stripe, point):
        plan, own = self.plan, self.plan.stripe(stripe)
        rows, columns = own.rows, own.columns
        if point < plan.needed:
            rows, columns = rows[point // plan.q :][:1], columns[point % plan.q :][:1]
        return [*((plan.a.digest, row) for row in rows), *((plan.b.digest, column) for column in columns)]

    def has_rows(self, worker, task):
        point = task.point if isinstance(task, Multiply) else self.plan.point_of(task.tile)
        cached, lacking = self.cached[worker], False
        for band in self.bands(task.stripe, point):
            if band in cached:
                cached.move_to_end(band)
            else:
                self.wanted[worker].setdefault(band, {})[task.id, task.stripe], lacking = task, True
        if lacking and worker not in self.receiving:
            self.receive(worker)
        return not lacking

    def receive(self, worker):
        """Begins with the next band that a task still waits for."""
        wanted = self.wanted[worker]
        for band in list(wanted):
            if task := next((each for each in wanted[band].values() if each.id in worker.tasks), None):
                cause = "evicted" if band in self.ever[worker] else self.cause(worker, task)
                self.fetched[worker][cause] += self.band_bytes
                self.receiving.add(worker)
                self.at(self.band_bytes / self.bytes_s, self.arrive, worker, band)
                return
            del wanted[band]

    def arrive(self, worker, band):
        cached = self.cached[worker]
        cached[band] = None
        self.ever[worker].add(band)
        if len(cached) > self.room:
            cached.popitem(last=False)
        for task in self.wanted[worker].pop(band).values():
            if not isinstance(task, Multiply):
                self.fetch(worker, task)
        self.multiply(worker)
        self.receiving.remove(worker)
        self.receive(worker)

    def cause(self, worker, task):
        slot = self.job.state.by_name[worker.view.name]
        run = slot.products.get(task.id) or slot.tile_tasks.get(task.id)
        if not isinstance(task, Multiply):
            kind = "repeated checks" if run and run.attempt else "checks"
        elif task.priority >= IDLE_TIME:
            kind = "parity"
        elif task.priority <= 0:
            kind = "repeats"
        else:
            kind = "own tiles" if task.point == slot.point else "helping"
        return kind if self.regions[task.stripe] is slot.group else f"{kind}, elsewhere"

    def run(self, limit_s=2000):
        self.regions = {
            stripe: batch.group for batch in self.job.state.stripes for stripe in batch.listing[:, 0].tolist()
        }
        return super().run(limit_s)
