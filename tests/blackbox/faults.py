"""Episodes of faults. After each the service must settle by itself, so that no later fault hides a hang."""

import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from functools import partial

import psutil
from cluster import send, until
from load import USERS, Caller
from scenes import access, analyses, leases, machines, old_disks, pool, room, segments, uploads

import kinmul

DUE_S = 120  # for anything that is owed an end; it normally takes a second or two
DRILLS = ("stale-epoch", "wrong-point", "duplicate", "miscompute")
TALKS_TO = {  # for cuts between a node and only one other role
    "worker": ("worker", "store", "head"),
    "coordinator": ("ledger", "store", "head"),
    "head": ("coordinator", "worker"),
    "ledger": ("coordinator", "ledger", "etcd"),
    "etcd": ("etcd", "ledger"),
    "store": ("worker", "coordinator", "store"),
}
SCENES = {
    each.__name__: each
    for each in (
        segments.store_away, segments.lost_segments, old_disks.unmarked_job, old_disks.store_writes,
        access.erasure, uploads.transfers, room.cramped, room.overflowing, pool.headless, pool.crowd,
        analyses.analyses, pool.lost_rack, pool.deputies, leases.leases, segments.stalled_holders,
        machines.dead_machine, machines.wide,
    )
}  # fmt: skip
EPISODES = (
    "storm", "storm", "one_node_away", "one_node_away", "one_node_away", "blackout", "power_cut", "sick_disk",
    "sick_disk", "flapping", "single_processes", "store_again", "holders", "takeover", "spares", "drill",
    "no_workers", "only_disk_emptied", "failovers", "one_of_each", "bad_network", "standstill", "half_alive",
    *SCENES, "unmarked_job/beside", "unmarked_job/process", "analyses/miscompute",
    "one_node_away/coordinator/cut:worker", "one_node_away/worker/cut:coordinator",
)  # fmt: skip


class Faults:
    def __init__(self, cluster, world, trials, seed):
        self.cluster, self.world, self.record, self.random = cluster, world, world.record, random.Random(seed)
        self.trials, self.large, self.many_tiles, self.wounded = trials, None, None, {}

    def run(self, seconds, episodes):
        """Without `seconds`, each episode is played once, in the order given."""
        end, waiting = time.monotonic() + seconds, [] if seconds else episodes[::-1]
        while time.monotonic() < end if seconds else waiting:
            if (self.cluster.folder / "enough").exists():
                break
            waiting = waiting or self.random.sample(episodes, len(episodes))
            began, name = self.record.now(), waiting.pop()
            self.record.note("episode", name=name)
            kind, *words = name.split("/")
            if kind in SCENES:
                detail = self.record.attempt(SCENES[kind], self, *words)
            else:
                detail = getattr(self, kind)(*words)
            healed = self.record.now()
            self.settle()
            took = f"{healed - began:.0f} s, settled in {self.record.now() - healed:.0f} s"
            print(f"{time.strftime('%T')} at {began:.0f} s: {name} {detail or ''}: {took}", flush=True)

    # Single faults

    @contextmanager
    def fault(self, node, how, **environment):
        """`how` is pause, cut, cut:ROLE, cut:NODE, full, hang, or kill, stop, power, empty, old or damaged
        with a restart.
        """
        self.restart_if_exited(node)
        began, network = self.record.now(), self.cluster.network
        others = [other for other in self.cluster.nodes if other is not node]
        if how == "pause":
            node.pause()
        elif how == "full":
            self.wounded[node] = self.record.now()
            node.disk.fill()
        elif how == "hang":
            self.wounded[node] = self.record.now()
            node.disk.hang()
        elif how == "power":
            node.pause()
            node.disk.cut_power()
            node.kill()
            node.disk.restore_power()
        elif how.startswith("cut"):
            network.cut(
                node,
                [other for other in others if how in ("cut", f"cut:{other.role}", f"cut:{other.name}")],
                clients=how == "cut",
            )
        else:
            node.terminate() if how == "stop" else node.kill()
            if how in ("empty", "old"):
                node.empty_disk() if how == "empty" else node.put_back_old_disk()
            elif how == "damaged":
                node.damage_disk()
            elif self.may_lose_disk(node) and node.dir.exists() and self.random.random() < 0.4:
                node.copy_disk()
        try:
            yield
        finally:
            if how == "pause":
                node.thaw()
            elif how.startswith("cut"):
                network.join(node)
            elif how in ("full", "hang"):
                node.disk.make_room() if how == "full" else node.disk.unhang()
                self.restart_if_exited(node)
            else:
                node.start(**environment)
            self.record.note("fault", t0=began, node=node.name, role=node.role, how=how)

    @contextmanager
    def process_fault(self, name, pid, how):
        began = self.record.now()
        ours = (
            [pid]
            if any(pid in node.pids() for node in self.cluster.role("worker") if name in node.workers)
            else []
        )
        send(ours, signal.SIGKILL if how == "kill" else signal.SIGSTOP)
        try:
            yield
        finally:
            send(ours, signal.SIGCONT)
            if ours:
                self.record.note("fault", t0=began, node=name, role="worker process", how=how)

    def restart_if_exited(self, node):
        """As systemd would. A node may give up if one of its processes was killed, or its disk was sick."""
        if not node.alive():
            if node not in self.wounded:
                self.record.note("exited", node=node.name, code=node.process.returncode)
            self.wounded.pop(node, None)
            node.kill()
            node.start()

    def may_lose_disk(self, node):
        """The only ledger or store has nothing to catch up from."""
        return node.role not in ("ledger", "store") or len(self.cluster.role(node.role)) > 1

    def all_ready(self, role):
        return all(node.ready() for node in self.cluster.role(role))

    def choose(self, node):
        others = [other for other in self.cluster.role(*TALKS_TO[node.role]) if other is not node]
        cuts = [*sorted({f"cut:{other.role}" for other in others}), f"cut:{self.random.choice(others).name}"]
        disks = ["empty", "old", *["damaged"] * (node.role == "store")]
        disks *= self.may_lose_disk(node) and self.all_ready(node.role)
        sick = ["full", "hang", "power"] * bool(node.disk)
        return self.random.choice(["kill", "stop", "pause", "pause", "cut", *cuts, *disks, *sick])

    def worker_pids(self):
        with (
            suppress(kinmul.KinmulError),
            kinmul.connect(self.world.url, self.world.tokens["probe"], timeout=3) as client,
        ):
            return {worker.name: worker.pid for worker in client.workers()}
        return {}

    # What is owed

    def caller(self, due, user="probe"):
        return Caller(self.world, user, self.random.random(), DUE_S, due)

    def probe(self, due):
        """A small job of each kind, from upload to reading. Returns whether all of it was answered."""
        probe = self.caller(due)
        with probe.client:
            if not (a := probe.upload(probe.recipe(self.random.randint(200, 500), 20011))):
                return False
            some = probe.filter(a, ("keep", 3))
            kinds = [
                {},
                {"p": 2, "q": 1, "workers": 3, "basis": "monomial"},
                {"reducer": "kinship", "minimum": 0.0442135},
            ]
            jobs = [probe.submit(a, some, **kind, reuse=False) for kind in kinds] + [
                probe.submit(some or a, reducer="grm")
            ]
            if not (some and all(job and probe.finish(job) and probe.read(job) for job in jobs)):
                return False
            if self.random.random() < 0.7:
                for id in (*jobs, some, a):
                    probe.delete(id)
            return True

    def drain(self, due, workers):
        """Every job so far, whose code needs at most so many workers, must end and be archived."""
        callers = {user: self.caller(due, user) for user in self.world.tokens}
        ids = [id for id in self.world.alive(self.world.jobs) if id not in self.world.settled]
        ids = [id for id in ids if self.world.jobs[id]["plan"]["workers"] <= workers]
        with ThreadPoolExecutor(64) as threads:
            list(threads.map(lambda id: callers[self.world.jobs[id]["user"]].finish(id, archived=True), ids))
        self.world.settled.update(ids)
        for each in callers.values():
            each.client.close()

    def settle(self, roles=("ledger", "store")):
        """Nodes that have exited are started again, as systemd would."""

        def back(test):
            for node in self.cluster.nodes:
                self.restart_if_exited(node)
            return test()

        def listed():
            return {each.name: (each.state, each.quarantined) for each in self.world.admin.workers()}

        def rejoined():
            states = listed()
            return all(
                states.get(name, ["absent"])[0] in ("live", "slow", "quarantined")
                for name in self.cluster.workers()
            )

        for role in roles:
            self.record.call(
                "ready",
                lambda role=role: until(lambda: back(lambda: self.all_ready(role)), 3 * DUE_S) and None,
                role=role,
            )
        self.record.call(
            "rejoin", lambda: until(lambda: back(rejoined), DUE_S, "the return of every worker") and None
        )
        for name, (_, why) in (self.record.call("workers", listed) or {}).items():
            if why:
                self.record.call("release", partial(self.world.admin.release_worker, name), target=name)
        self.probe("calm")
        self.drain("calm", self.world.pool)
        # A wound excuses an exit only for a while, and not in some later episode.
        back(lambda: None)
        self.wounded = {node: at for node, at in self.wounded.items() if self.record.now() - at < DUE_S}

    def large_cohorts(self):
        probe = self.caller("calm")
        self.large = self.large or [probe.upload(probe.recipe(samples, 20011)) for samples in (4700, 4100)]
        return self.large

    # Episodes

    def storm(self, seconds=35):
        """Every role at once, one node of each at a time, and two of the workers'."""
        over = threading.Event()

        def strike(nodes, gap):
            while not over.wait(self.random.uniform(0.1, 1) * gap):
                if self.all_ready((node := self.random.choice(nodes)).role) or node.role == "worker":
                    with self.fault(node, self.choose(node)):
                        over.wait(self.random.choice([0.2, 2, 5, 12]))

        def strike_processes():
            while not over.wait(self.random.uniform(0.5, 3)):
                if pids := self.worker_pids():
                    with self.process_fault(
                        *self.random.choice(sorted(pids.items())), self.random.choice(["kill", "pause"])
                    ):
                        over.wait(self.random.uniform(0, 3))

        workers, groups = self.cluster.role("worker"), []
        for role in ("coordinator", "head", "ledger", "etcd", "store"):
            if nodes := self.cluster.role(role):
                groups.append((nodes, (16 if len(nodes) > 1 else 45) * (2 if role == "head" else 1)))
        with ThreadPoolExecutor(10) as threads:
            running = [
                threads.submit(strike, *group) for group in [*groups, (workers[::2], 6), (workers[1::2], 6)]
            ]
            running.append(threads.submit(strike_processes))
            time.sleep(seconds)
            over.set()
            [each.result() for each in running]

    def half_alive(self):
        """Every role at once: its busiest node is cut off, stopped, and gets a full and a hung disk."""

        def strike(nodes, draw):
            node = self.cluster.busiest(nodes)
            others = {other.role for other in self.cluster.role(*TALKS_TO[node.role]) if other is not node}
            hows = ["cut", f"cut:{draw.choice(sorted(others))}", "stop", *["full", "hang"] * bool(node.disk)]
            for how in draw.sample(hows, len(hows)):
                time.sleep(draw.uniform(2, 8))
                if self.all_ready(node.role):  # or else two of the role would be away
                    node = self.cluster.busiest(nodes)
                with self.fault(node, how):
                    time.sleep(draw.choice([2, 5, 12]))

        struck = [nodes for role in TALKS_TO if (nodes := self.cluster.role(role))]
        with ThreadPoolExecutor(len(struck)) as threads:
            list(threads.map(strike, struck, [random.Random(self.random.random()) for _ in struck]))

    def one_node_away(self, role=None, how=None):
        """A node that the service can spare stays away for as long as it takes to do all that is owed.

        It is mostly the busiest of its role, which is the ledger's primary and the head that has the workers.
        """
        if role:
            with suppress(TimeoutError):
                until(lambda: self.all_ready(role), DUE_S)
        roles = [
            each
            for each in TALKS_TO
            if len(self.cluster.role(each)) > 1 and self.all_ready(each) and role in (None, each)
        ]
        if not roles or (how in ("full", "hang", "power") and not self.cluster.own_disks):
            return "left out"
        nodes = self.cluster.role(self.random.choice(roles))
        node = (
            self.cluster.busiest(nodes) if role or self.random.random() < 0.7 else self.random.choice(nodes)
        )
        how = how or self.choose(node)
        with self.fault(node, how):
            due, end = f"without {node.role}", time.monotonic() + 8
            self.record.note("away", node=node.name, how=how)
            while (answered := self.probe(due)) and time.monotonic() < end:
                pass
            if answered:
                self.drain(due, self.world.pool - len(node.workers))
        return f"{node.name} {how}"

    def blackout(self):
        """Everything is killed at once, perhaps twice. Small jobs follow as soon as the service answers."""
        for again in range(self.random.choice([1, 1, 2])):
            time.sleep(again * self.random.uniform(3, 12))
            for node in self.cluster.nodes:
                self.restart_if_exited(node)
            with ExitStack() as down:
                for node in self.cluster.nodes:
                    node.pause()
                for node in self.random.sample(self.cluster.nodes, len(self.cluster.nodes)):
                    down.enter_context(
                        self.fault(
                            node,
                            self.random.choice(["kill", "empty", "old"]) if node.role == "worker" else "kill",
                        )
                    )
            self.record.note("blackout")
        self.probe("calm")

    def power_cut(self):
        """Every machine loses its power at once, and with it all that was not synced."""
        if not self.cluster.own_disks:
            return "left out"
        for node in self.cluster.nodes:
            self.restart_if_exited(node)
        time.sleep(self.random.uniform(2, 6))
        self.power_up(self.cluster.nodes, self.cut_all_power())
        self.probe("calm")
        return None

    def cut_all_power(self):
        """Leaves every node down, and returns the moment of the cut."""
        for node in self.cluster.nodes:
            node.pause()
        began = self.record.now()
        for node in self.cluster.nodes:
            node.disk.cut_power()
        for node in self.cluster.nodes:
            node.kill()
            node.disk.restore_power()
        return began

    def power_up(self, nodes, cut_at):
        for node in self.random.sample(nodes, len(nodes)):
            node.start()
            self.record.note("fault", t0=cut_at, node=node.name, role=node.role, how="power")

    def sick_disk(self, role=None, how=None):
        """The disks of some or all nodes of one role are full, or hang, for a while. Nothing is owed
        meanwhile.
        """
        if not self.cluster.own_disks:
            return "left out"
        role = role or self.random.choice(["ledger", "store", "store", "worker"])
        how, nodes = how or self.random.choice(["full", "full", "hang"]), self.cluster.role(role)
        struck = self.random.sample(nodes, self.random.randint((len(nodes) + 1) // 2, len(nodes)))
        with ExitStack() as faults:
            for node in struck:
                faults.enter_context(self.fault(node, how))
            time.sleep(self.random.uniform(8, 20))
        return f"{how}: {' '.join(node.name for node in struck)}"

    def flapping(self, role=None):
        """One node is killed again and again, also while it is starting."""
        role = role or self.random.choice(sorted({node.role for node in self.cluster.nodes}))
        node, end = self.cluster.busiest(self.cluster.role(role)), time.monotonic() + 25
        while time.monotonic() < end:
            with self.fault(node, self.random.choice(["kill", "kill", "kill", "stop"])):
                pass
            time.sleep(self.random.uniform(0.3, 7))
        return node.name

    def power_flapping(self, role):
        """One node loses its power again and again, also while it recovers."""
        node = self.cluster.busiest(self.cluster.role(role))
        for _ in range(5):
            with self.fault(node, "power"):
                pass
            time.sleep(self.random.choice([self.random.uniform(0.5, 4), self.random.uniform(6, 14)]))

    def rolling(self, role, how):
        """Each node in turn loses its disk as soon as the last one says that it is ready."""
        for node in self.cluster.role(role):
            with self.fault(node, how):
                pass
            with suppress(TimeoutError):
                until(lambda: self.all_ready(role), DUE_S)
            if not self.all_ready(role):
                return "stopped"
        return None

    def disk_and_power(self, role, how):
        """One node returns with an old or empty disk, and then the others lose their power."""
        nodes = self.cluster.role(role)
        first = self.cluster.busiest(nodes)
        with self.fault(first, how):
            pass
        time.sleep(self.random.uniform(0, 5))
        with ExitStack() as down:
            for node in nodes:
                if node is not first:
                    down.enter_context(self.fault(node, "power"))
            time.sleep(10)

    def both(self, role, how, other, then):
        """A second fault in another role while the first lasts."""
        with self.fault(self.cluster.busiest(self.cluster.role(role)), how):
            time.sleep(self.random.uniform(2, 8))
            with self.fault(self.cluster.busiest(self.cluster.role(other)), then):
                time.sleep(self.random.uniform(1, 4))
            time.sleep(self.random.uniform(3, 10))

    def sick_then_power(self, role, how):
        """The disk is still full when the power goes."""
        node = self.cluster.busiest(self.cluster.role(role))
        with self.fault(node, how):
            time.sleep(self.random.uniform(4, 9))
            with self.fault(node, "power"):
                pass
            self.wounded[node] = self.record.now()
            time.sleep(8)

    def failovers(self):
        """The ledger loses its primary four times, each soon after a successor has answered."""
        if len(nodes := self.cluster.role("ledger")) == 1:
            return "left out"
        struck, hows = [], ["kill", "pause", "cut", "cut:etcd", *["power"] * self.cluster.own_disks]
        for how in self.random.sample(hows, 4):
            with self.fault(node := self.cluster.busiest(nodes), how), (probe := self.caller(None)).client:
                probe.upload(probe.recipe(33, 1001))
                time.sleep(self.random.uniform(1, 4))
            struck.append(f"{node.name} {how}")
            time.sleep(self.random.uniform(0, 4))
        return struck

    def one_of_each(self, how=None):
        """The busiest node of every role suffers the same at once, as if they shared a machine."""
        how = how or self.random.choice(["kill", "pause", "cut", *["power"] * self.cluster.own_disks])
        groups = [nodes for role in TALKS_TO if len(nodes := self.cluster.role(role)) > 1]
        with ExitStack() as faults:
            for node in list(map(self.cluster.busiest, groups)):
                faults.enter_context(self.fault(node, how))
            self.probe("without a machine")
        return how

    def bad_network(self, how=None):
        """Of the packets to and from all nodes, 2% reset their connection, or 10% are dropped."""
        how, began = how or self.random.choice(["reset", "drop"]), self.record.now()
        with self.cluster.network.spoiled(self.cluster.nodes, how):
            time.sleep(30)
        self.record.note("fault", t0=began, node="all", role="network", how=how)
        return how

    def standstill(self):
        """All nodes are paused for longer than any lease, and go on one by one."""
        with ExitStack() as faults:
            for node in self.random.sample(self.cluster.nodes, len(self.cluster.nodes)):
                faults.enter_context(self.fault(node, "pause"))
                faults.callback(time.sleep, self.random.uniform(0, 1.5))
            time.sleep(35)

    def single_processes(self):
        """In one node of each role, one process alone is killed, as when memory runs out."""
        killed = []
        for role in sorted({node.role for node in self.cluster.nodes}):
            node, kinds = self.cluster.busiest(self.cluster.role(role)), {}
            for pid in node.pids():
                with suppress(psutil.Error):
                    words = " ".join(psutil.Process(pid).cmdline()).split()
                    kinds[" ".join(word.rpartition("/")[2] for word in words[:3] if word[0] != "-")] = pid
            if kinds and self.all_ready(role) and self.random.random() < 0.7:
                self.wounded[node] = self.record.now()
                send([kinds[kind := self.random.choice(sorted(kinds))]], signal.SIGKILL)
                self.record.note("fault", node=node.name, role=role, how="kill one process", process=kind)
                killed.append(f"{node.name}: {kind}")
        for _ in range(40):
            time.sleep(0.2)
            for node in self.cluster.nodes:
                self.restart_if_exited(node)
        return killed

    def store_again(self):
        """Deletions meet a frozen store node, and the same data is stored again before it thaws."""
        probe = self.caller(None)
        a = probe.upload(recipe := probe.recipe(700, 20011))
        if not (a and (job := probe.submit(a)) and probe.finish(job, archived=True)):
            return

        def again():
            probe.delete(job)
            probe.delete(a)
            time.sleep(self.random.uniform(0, 3))
            return (new := probe.upload(recipe)) and probe.submit(new)

        with ThreadPoolExecutor(1) as beside:
            with self.fault(self.random.choice(self.cluster.role("store")), "pause"):
                second = beside.submit(again)
                time.sleep(self.random.choice([6, 14, 35]))
            if second.result():  # it is read again at the end, long after any late deletion
                self.caller("calm").read(second.result(), whole=True)

    def holders(self):
        """Tables are done while no worker reaches the store, and then their holders lose their disks."""
        probe, workers = self.caller(None), self.cluster.role("worker")
        if not (a := probe.upload(probe.recipe(900, 4099))) or not probe.finish(probe.submit(a) or "j-none"):
            return None
        kinds = [
            {},
            {},
            {"reducer": "kinship", "minimum": 0.0131357},
            {"reducer": "grm", "minimum": 0.15},
            {"p": 2, "q": 2, "workers": 5, "basis": "monomial"},
        ]
        struck = self.random.sample(workers, self.random.choice([2, len(workers) // 2 + 1, len(workers)]))
        with ExitStack() as faults:
            for node in workers:
                faults.enter_context(self.fault(node, "cut:store"))
            jobs = list(filter(None, [probe.submit(a, **kind, reuse=False) for kind in kinds]))
            seen = [probe.look(job, wait=5) for job in jobs]
            if self.random.random() < 0.5 and (reusing := probe.submit(a)):
                probe.delete(jobs.pop(self.random.randrange(2)))
                jobs.append(reusing)
            if self.random.random() < 0.5:
                probe.delete(a)
            unarchived = [
                each["id"]
                for each in seen
                if each and each["state"] == "done" and each["tiles"]["archived"] < each["tiles"]["total"]
            ]
            with ExitStack() as down:
                for node in struck:
                    down.enter_context(self.fault(node, self.random.choice(["empty", "empty", "old"])))
            self.record.note("holders struck", jobs=unarchived)
        for job in jobs:
            self.caller("holders").read(job, whole=True)
        return f"of {len(unarchived)} tables, {len(struck)} nodes"

    def start_large(self, probe, p, q, workers, basis):
        job = probe.submit(*self.large_cohorts(), p=p, q=q, workers=workers, basis=basis, reuse=False)
        for _ in range(500 if job else 0):
            if (seen := probe.look(job)) and seen["state"] != "queued" and seen["workers"]:
                return seen
            time.sleep(0.02)
        return None

    def largest_code(self):
        return next(
            code for code in [(3, 3, 12), (2, 3, 8), (2, 2, 6), (1, 2, 3)] if code[2] <= self.world.pool
        )

    def takeover(self):
        """A textbook job loses its owner, up to three times."""
        probe, owners = self.caller(None), {node.name: node for node in self.cluster.role("coordinator")}
        if not (
            seen := self.start_large(
                probe, *self.largest_code(), self.random.choice(["monomial", "lagrange"])
            )
        ):
            return None
        job, epoch = seen["id"], 0
        for _ in range(600):
            if not (seen := probe.look(job)) or seen["state"] not in ("queued", "running") or epoch >= 3:
                break
            time.sleep(self.random.uniform(0.02, 0.5) if epoch else 0)
            if seen["epoch"] > epoch and seen["owner"] in owners:
                epoch = seen["epoch"]
                with (
                    self.fault(owners[seen["owner"]], self.random.choice(["kill", "pause", "cut:ledger"])),
                    suppress(TimeoutError),
                ):
                    if len(owners) > 1:  # the owner stays away until another has the job
                        until(
                            lambda epoch=epoch: (
                                (now := probe.look(job))
                                and (now["epoch"] > epoch or now["state"] != "running")
                            ),
                            DUE_S,
                        )
                    else:
                        time.sleep(6)
        if self.caller("calm").read(job, whole=True) and self.random.random() < 0.7:
            probe.delete(job)
        return f"to epoch {seen and seen['epoch']}"

    def spares(self, how=None):
        """Up to N - pq of a running job's workers stall, crash or are cut off, and stay so until it has been
        read.
        """
        how = how or self.random.choice(
            ["processes", "processes", "cut", "cut:worker", "cut:store", "cut:coordinator"]
        )
        for basis in ("grid", "monomial"):
            p, q, workers = self.largest_code() if how == "processes" else (2, 2, min(8, self.world.pool))
            probe, pids = self.caller("spares"), self.worker_pids()
            if (seen := self.start_large(probe, p, q, workers, basis)) and seen["state"] == "running":
                with ExitStack() as faults:
                    left, nodes = workers - p * q, self.cluster.role("worker")
                    for name in self.random.sample(seen["workers"], left) if how == "processes" else []:
                        faults.enter_context(
                            self.process_fault(
                                name, pids.get(name), self.random.choice(["pause", "pause", "kill"])
                            )
                        )
                    for node in self.random.sample(nodes, len(nodes)) if how != "processes" else []:
                        if set(node.workers) & set(seen["workers"]) and len(node.workers) <= left:
                            faults.enter_context(self.fault(node, how))
                            left -= len(node.workers)
                    probe.finish(seen["id"]) and probe.read(seen["id"], whole=True)
                self.caller(None).delete(seen["id"])
            self.settle()
        return how

    @contextmanager
    def drilled(self, drill):
        """One machine's workers spoil their work. Afterwards they are made sound, and released."""
        node, began = self.random.choice(self.cluster.role("worker")), self.record.now()
        with self.fault(node, "kill", KINMUL_DRILL=drill):
            pass
        try:
            yield node
        finally:
            with self.fault(node, "kill"):
                self.record.note("drill", t0=began, drill=drill, workers=node.workers)

    def drill(self):
        with self.drilled(drill := self.random.choice(DRILLS)) as node:
            time.sleep(18)
        return f"{drill} on {node.name}"

    def no_workers(self):
        """With no worker alive, a new job must wait and say why, and an archived table must be readable."""
        probe, idle = self.caller(None), self.caller("no workers")
        if (
            not (a := probe.upload(probe.recipe(300, 1001)))
            or not (old := probe.submit(a))
            or not probe.finish(old, archived=True)
        ):
            return
        with ExitStack() as down:
            for node in self.cluster.role(*self.random.choice([("worker",), ("worker", "head")])):
                down.enter_context(self.fault(node, "kill"))
            time.sleep(6)
            job = probe.submit(a, reuse=False)
            idle.read(old, whole=True)
            time.sleep(3)
            if job:
                idle.look(job)

    def only_disk_emptied(self):
        """The only ledger or store must refuse to start on an empty disk, and go on with its own."""
        for node in self.cluster.role(self.random.choice(["ledger", "store"])):
            if not self.may_lose_disk(node):
                with self.fault(node, "kill"), node.disk_taken_out():
                    node.start()
                    with suppress(TimeoutError):
                        until(lambda node=node: not node.alive() or node.ready(), DUE_S)
                    self.record.note(
                        "emptied", node=node.name, refused=not node.alive() and node.process.returncode != 0
                    )

    def read_back(self, due, ids):
        """Reads these jobs' answers, and multiplies these cohorts afresh."""
        callers, world = {user: self.caller(due, user) for user in self.world.tokens}, self.world

        def reread(id):
            owner = callers[(world.jobs.get(id) or world.cohorts[id])["user"]]
            if job := id if id in world.jobs else owner.submit(id, reuse=False):
                owner.read(job, whole=True)

        with ThreadPoolExecutor(6) as threads:
            list(threads.map(reread, ids))

    def use_offers(self, due, ids):
        """Everybody asks for those of these things that were ever shared with anybody."""
        for user in USERS:
            with (caller := self.caller(due, user)).client:
                for id in sorted({id for owner, id, _ in self.world.offered if owner != user} & ids):
                    caller.read(id) if id in self.world.jobs else caller.find(id)

    def audit(self):
        """With every cache emptied, all that was confirmed and not deleted is read back."""
        self.settle()
        with ExitStack() as down:
            for node in self.cluster.role("worker"):
                down.enter_context(self.fault(node, "empty"))
        self.settle()
        self.record.note("audit")
        world = self.world
        self.read_back("audit", world.alive(world.jobs) + world.alive(world.cohorts))
        for user in world.tokens:
            self.caller("audit", user).take_stock()
        admin = self.caller(None, "admin")
        for id in self.random.sample(
            everything := sorted(world.cohorts | world.jobs), min(100, len(everything))
        ):
            admin.trespass(id)
