"""Who is asked to check and to audit, on pools of every small shape."""

from collections.abc import Collection

import pytest
from msgspec.structs import replace

from kinmul.arithmetic.coding.code import Basis
from kinmul.planning import planner
from kinmul.planning.plan import Request
from kinmul.planning.pool import WorkerView
from kinmul.protocol.tasks import Audit, Check, Decode, Fault, Multiply, Outcome, Task
from kinmul.scheduling.events import Event, PoolSeen, TaskEnded, TimePassed, WorkerDown, WorkerUp
from kinmul.scheduling.job import JobScheduler
from tests.scheduling.examples import cohort, pool

BASES = pytest.mark.parametrize("basis", ["lagrange", "grid"])


class OneStripe:
    """A job of one stripe under a 1 x q code, which is placed on the first workers of the pool.

    Under a textbook code the stripe is one tile, and under a grid code q.
    """

    def __init__(
        self, workers: list[WorkerView], q: int, placed: int, misreading: str = "", basis: Basis = "lagrange"
    ) -> None:
        request = Request(a=cohort(8), b=cohort(8 * q, name="b"), p=1, q=q, workers=placed, basis=basis)
        plan = replace(
            planner.plan(request, workers), block_shape=(8, 8), stripe_bands=(1, q if basis == "grid" else 1)
        )
        self.job = JobScheduler("job", 1, plan, (), workers[:placed], 0)
        self.machines = {worker.name: worker.machine for worker in pool(9) + workers}
        self.faulty = {misreading}
        self.heard: dict[type[Task], list[str]] = {Multiply: [], Decode: [], Check: [], Audit: []}
        self.made: dict[int, bool] = {}  # by task: whether its result is right
        self.committed: list[str] = []
        self.all_right = ["right"] * len(plan.tiles)
        self.now = 0.0
        self.tell(PoolSeen(workers))

    def tell(self, *events: Event) -> None:
        self.committed += [each.digest for each in self.job.handle(events, self.now).commit]

    def run(self, silent: Collection[str] = ()) -> "OneStripe":
        for _ in range(400):
            self.now += 0.1
            self.tell(TimePassed())
            while self.answer([name for name in self.job.state.by_name if name not in silent]):
                pass
        return self

    def answer(self, names: list[str]) -> bool:
        """Ends the oldest task that can end, if there is one."""
        tasks = sorted((task.id, name, task) for name in names for task in self.job.tasks_of(name))
        for _, name, task in tasks:
            if outcome := self.outcome(name, task):
                self.heard[type(task)].append(name)
                self.tell(TaskEnded(name, outcome))
                return True
        return False

    def outcome(self, name: str, task: Task) -> Outcome | None:
        """None while what it fetches is not made."""
        done, sound = Outcome("job", 1, task.id, "done"), self.machines[name] not in self.faulty
        if isinstance(task, Multiply):
            self.made[task.id] = sound
            return done
        sources = [task.source] if isinstance(task, Check) else task.replies
        replies = {each.task: self.made[each.task] for each in sources if each.task in self.made}
        if isinstance(task, Decode):
            used = tuple(replies)[: self.job.plan.needed]
            if len(used) < self.job.plan.needed:
                return None
            self.made[task.id] = all(replies[each] for each in used)
            return replace(done, used=used)
        if len(replies) < len(sources):
            return None
        faults = tuple(Fault(each, "wrong") for each, right in replies.items() if right != self.likes(sound))
        if isinstance(task, Audit):
            return self.failed_audit(replace(done, faults=faults), sound) if faults else done
        return (
            replace(done, status="wrong") if faults else replace(done, digest=self.digest(*replies.values()))
        )

    def likes(self, sound: bool) -> bool:
        return sound

    def failed_audit(self, outcome: Outcome, sound: bool) -> Outcome:
        return replace(outcome, status="short")

    def digest(self, right: bool) -> str:
        return "right" if right else "wrong"


def test_a_checker_is_recruited_when_all_of_the_jobs_workers_have_replied() -> None:
    tile = OneStripe(pool(3), q=2, placed=2).run()
    assert (tile.heard[Check], tile.committed) == (["w2"], ["right"])


def test_no_checker_is_recruited_from_a_machine_that_has_replied() -> None:
    w0, w1, w2, w3, w4, _ = pool(6, per_machine=2)
    assert OneStripe([w0, w2, w1, w3, w4], q=2, placed=2).run().heard[Check] == ["w4"]


@pytest.mark.parametrize("q", [2, 3, 4, 5])
def test_the_only_machine_that_has_not_replied_is_kept_for_the_check(q: int) -> None:
    tile = OneStripe(pool(q + 1), q=q, placed=q + 1).run()
    (checker,) = tile.heard[Check]
    assert tile.job.state.by_name[checker].point == q and checker not in tile.heard[Decode]


@pytest.mark.parametrize(("workers", "per_machine"), [(2, 1), (3, 1), (4, 2), (6, 2)])
def test_two_machines_check_when_every_machine_has_replied(workers: int, per_machine: int) -> None:
    tile = OneStripe(pool(workers, per_machine=per_machine), q=workers, placed=workers).run()
    assert len({tile.machines[name] for name in tile.heard[Check]}) == 2
    assert len(set(tile.heard[Check])) == 2 and tile.committed == ["right"]


def test_two_suspects_check_when_the_only_other_machine_hangs() -> None:
    tile = OneStripe(pool(3), q=2, placed=2).run(silent={"w2"})
    assert (set(tile.heard[Check]), tile.committed) == ({"w0", "w1"}, ["right"])


def test_other_processes_check_on_a_pool_of_one_machine() -> None:
    assert OneStripe(pool(3, per_machine=3), q=2, placed=2).run().heard[Check] == ["w2"]
    assert sorted(OneStripe(pool(2, per_machine=2), q=2, placed=2).run().heard[Check]) == ["w0", "w1"]


def test_a_pool_whose_second_machine_is_down_is_not_a_pool_of_one_machine() -> None:
    w0, w1, w2, w3 = pool(4, per_machine=3)
    tile = OneStripe([w0, w1, w2, replace(w3, live=False)], q=2, placed=2, misreading="m0").run()
    assert not tile.committed and "to check" in (tile.job.waiting_for or "")


def test_a_machine_that_has_left_counts_until_it_is_forgotten_even_if_it_had_a_slot() -> None:
    w0, w1, w2, w3 = pool(4, per_machine=3)
    tile = OneStripe([w3, w0, w1, w2], q=2, placed=2)
    tile.tell(WorkerDown("w3", for_good=True), PoolSeen([w0, w1, w2], {"m0", "m1"}))
    assert not tile.run().committed
    tile.tell(PoolSeen([w0, w1, w2], {"m0"}))
    assert tile.run().committed == ["right"]


def test_a_job_goes_on_once_the_dead_second_machine_is_forgotten() -> None:
    w0, w1, w2, w3 = pool(4, per_machine=3)
    tile = OneStripe([w0, w1, w2, replace(w3, live=False)], q=2, placed=2).run()
    assert not tile.committed
    tile.tell(PoolSeen([w0, w1, w2]))
    assert tile.run().committed == ["right"]


@BASES
@pytest.mark.parametrize("faulty", range(3))
def test_two_machines_outvote_a_third_that_misreads(faulty: int, basis: Basis) -> None:
    tile = OneStripe(pool(3), q=3, placed=3, misreading=f"m{faulty}", basis=basis).run()
    assert (list(tile.job.quarantined), tile.committed) == ([f"w{faulty}"], tile.all_right)


@BASES
@pytest.mark.parametrize("faulty", range(2))
def test_a_dispute_between_two_machines_waits_for_a_third(faulty: int, basis: Basis) -> None:
    workers = pool(3)
    tile = OneStripe(workers[:2], q=2, placed=2, misreading=f"m{faulty}", basis=basis).run()
    assert not tile.committed and not tile.job.quarantined
    assert "to settle" in (tile.job.waiting_for or "") and len(tile.heard[Audit]) == 2 * len(tile.all_right)
    tile.tell(PoolSeen(workers))
    tile.run()
    assert (list(tile.job.quarantined), tile.committed) == ([f"w{faulty}"], tile.all_right)


@BASES
def test_a_dispute_between_two_machines_ends_when_the_faulty_one_comes_back_repaired(basis: Basis) -> None:
    tile = OneStripe(pool(2), q=2, placed=2, misreading="m0", basis=basis).run()
    tile.faulty.clear()
    tile.tell(WorkerDown("w0", for_good=True), WorkerUp("w0"))
    assert tile.run().committed == tile.all_right and not tile.job.quarantined


class Miscomputing(OneStripe):
    """The products of some machines are wrong. Their checks are sound."""

    def __init__(self, workers: list[WorkerView], faulty: set[str], basis: Basis) -> None:
        super().__init__(
            workers, q=min(len(workers), 4 if basis == "grid" else 6), placed=len(workers), basis=basis
        )
        self.faulty = faulty

    def likes(self, sound: bool) -> bool:
        return True

    def failed_audit(self, outcome: Outcome, sound: bool) -> Outcome:
        return replace(outcome, status="short" if sound else "error", detail="its own reply fails too")


@BASES
@pytest.mark.parametrize(("workers", "per_machine"), [(2, 1), (2, 2), (3, 1), (4, 2), (6, 1)])
def test_a_bug_on_every_machine_fails_the_job_and_nobody_is_blamed(
    workers: int, per_machine: int, basis: Basis
) -> None:
    views = pool(workers, per_machine=per_machine)
    tile = Miscomputing(views, {each.machine for each in views}, basis).run()
    assert (tile.job.failure, tile.job.quarantined, tile.committed) == ("its own reply fails too", {}, [])


@BASES
@pytest.mark.parametrize(("workers", "faulty"), [(2, 0), (2, 1), (3, 0), (3, 1), (3, 2)])
def test_a_machine_that_alone_miscomputes_is_still_blamed(workers: int, faulty: int, basis: Basis) -> None:
    tile = Miscomputing(pool(workers), {f"m{faulty}"}, basis).run()
    assert (tile.job.failure, list(tile.job.quarantined)) == (None, [f"w{faulty}"])


class Misjudging(Miscomputing):
    """The products of all machines are right, but one fails every check. Its audits are sound."""

    def outcome(self, name: str, task: Task) -> Outcome | None:
        outcome = super().outcome(name, task)
        return (
            replace(outcome, status="wrong")
            if outcome and isinstance(task, Check) and name == "w0"
            else outcome
        )


@BASES
def test_one_of_two_machines_that_fails_right_tiles_is_blamed_and_the_job_waits_for_another(
    basis: Basis,
) -> None:
    tile = Misjudging(pool(2), set(), basis).run()
    assert list(tile.job.quarantined) == ["w0"] and "another machine" in (tile.job.waiting_for or "")
    tile.tell(PoolSeen(pool(3)))
    assert tile.run().committed == tile.all_right


def test_a_dispute_does_not_wait_for_a_maker_that_is_down_and_its_tile_never_passes() -> None:
    """Without the reply there is no evidence, so the culprit goes free until its next tile."""
    tile = Miscomputing(pool(3), {"m0"}, "grid")
    tile.tell(TimePassed())
    while not any(isinstance(task, Audit) for name in ("w1", "w2") for task in tile.job.tasks_of(name)):
        assert tile.answer(["w0", "w1", "w2"])
    tile.tell(WorkerDown("w0"))
    assert tile.run(silent={"w0"}).committed == tile.all_right and not tile.job.quarantined
