"""Whole machines: one stays dead after a power cut, fails under a wide code, or visits the pool."""

import subprocess
import time
import tomllib
from contextlib import ExitStack

import psycopg
from cluster import FIRST_GID, Node, until
from files import KINMUL
from trials import DUE_S, within

WIDE = {"p": 16, "q": 16, "workers": 300}
SPARES = WIDE["workers"] - WIDE["p"] * WIDE["q"]


def machine(cluster, number):
    """Each of four has a ledger, a store node and workers. Three have etcd, two a head, two a coordinator."""
    names = {f"{role}-{number}" for role in ("ledger", "store", "etcd", "head")}
    names |= {f"coordinator-{number - 2}", cluster.role("worker")[number].name}
    return [node for node in cluster.nodes if node.name in names]


def dead_machine(faults, number=None):
    """Every disk loses its power, and one machine, by default the ledger's primary, does not start again."""
    cluster, record, ledgers = faults.cluster, faults.record, faults.cluster.role("ledger")
    if len(ledgers) < 4 or not cluster.own_disks:
        return "left out"
    time.sleep(faults.random.uniform(2, 6))
    until(lambda: faults.all_ready("ledger") and faults.all_ready("store"), DUE_S)
    dead = machine(cluster, int(number or ledgers.index(cluster.busiest(ledgers))))
    earlier = faults.world.alive(faults.world.cohorts)[-12:]
    began = faults.cut_all_power()
    faults.power_up([node for node in cluster.nodes if node not in dead], began)
    back = record.now()
    try:
        (probe := faults.caller("dead machine")).upload(probe.recipe(33, 1001))
        took = record.now() - back
        if faults.probe("dead machine"):
            faults.read_back("dead machine", earlier)
            faults.drain("dead machine", faults.world.pool - sum(len(node.workers) for node in dead))
    finally:
        faults.power_up(dead, began)
    return f"without {' '.join(node.name for node in dead)}, an upload after {took:.0f} s"


def wide(faults, how="pause", then="pause", basis=None):
    """Under 16 x 16 of 300, one machine suffers `how`, and other workers `then`, 44 in all.

    They stay so until the table has been read. With "both", half of the single workers are killed.
    """
    if faults.world.pool < WIDE["workers"]:
        return "left out"
    owed, pids, pick = faults.caller("wide"), faults.worker_pids(), faults.random
    a, b = (owed.upload(owed.recipe(samples, 4099)) for samples in (9000, 9100))
    node = pick.choice(faults.cluster.role("worker"))
    others = pick.sample(sorted(pids.keys() - set(node.workers)), SPARES - len(node.workers))
    code = WIDE | ({"basis": basis} if basis else {})
    job, began = owed.submit(a, b, **code, reuse=False), faults.record.now()
    assert job, "the job was not accepted"
    until(lambda: (seen := owed.look(job)) and seen["state"] != "queued", DUE_S)
    with ExitStack() as struck:
        struck.enter_context(faults.fault(node, how))
        for place, name in enumerate(others):
            fate = ("pause", "kill")[place % 2] if then == "both" else then
            struck.enter_context(faults.process_fault(name, pids[name], fate))
        seen = owed.look(job)
        assert seen["state"] == "running", "the job ended before its workers were struck"
        owed.finish(job)
        took = faults.record.now() - began
        owed.read(job, whole=True)
    for id in a, b:
        owed.delete(id)
    return f"struck at stripe {seen['stripes_done']} of {seen['stripes']}, done after {took:.0f} s"


def further_node(trials, role, config, gid):
    """Starts a node that the cluster's configuration does not list."""
    folder = trials.cluster.config.with_name(f"further-{role}")
    argv = [*KINMUL, "node", role, "--config", config, "--dir", folder]
    argv += ["--workers", "1"] * (role == "worker")
    described = {"name": folder.name, "role": role, "argv": argv, "dir": folder, "ports": [], "workers": []}
    (node := Node(described, gid)).start()
    return node


def visiting_worker(trials):
    """A trial: a worker joins, and is killed."""

    def listed():
        return {each.name for each in trials.world.admin.workers()}

    own = set(trials.cluster.workers())
    node = further_node(trials, "worker", trials.cluster.config.with_suffix(".pool.toml"), FIRST_GID - 1)
    try:
        until(lambda: listed() - own, DUE_S, "the visitor's joining")
    finally:
        node.kill()
    time.sleep(60)
    trials.trial(144, "a killed worker is still listed after a minute", listed() > own)
    trials.trial(144, "and then it leaves", within(DUE_S, lambda: listed() == own), listed() ^ own)


def ledger_beyond_loopback(trials):
    """A trial: the ledger of another new cluster, without TLS, at a further address of this namespace."""
    address, config = "192.0.2.1", trials.cluster.config.with_name("plain.toml")
    subprocess.run(["ip", "address", "add", address, "dev", "lo"], check=True)
    roles = ["--host", address, "--ledger", f"{address}:9200"]
    subprocess.run([*KINMUL, "init", "--out", config, *roles, "--no-tls"], check=True, capture_output=True)
    password = tomllib.loads(config.read_text())["secrets"]["ledger_password"]

    def refusal(sslmode):
        try:
            psycopg.connect(
                host=address, port=9200, user="kinmul", password=password, sslmode=sslmode
            ).close()
        except psycopg.OperationalError as error:
            return str(error)
        return None

    node = further_node(trials, "ledger", config, FIRST_GID - 2)
    try:
        until(lambda: not refusal("require"), DUE_S, "the further ledger's start")
        trials.trial(143, "a ledger beyond loopback refuses the clear", said := refusal("disable"), said)
    finally:
        node.kill()
