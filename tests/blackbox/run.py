"""Records a history of users and faults on a cluster of its own, and then checks it. See README.md."""

import argparse
import logging
import os
import signal
import subprocess
import sys
import tempfile
import threading
import warnings
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import disks

os.environ["OPENBLAS_NUM_THREADS"] = "1"  # with more, a fork beside a product can hang for ever

SETTINGS = (
    "worker.cores=1",
    "worker.memory_bytes=268435456",
    "worker.cache_bytes=100e6",
    "worker.tile_bytes=2e9",
)


def arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--seconds", type=float, default=480, help="of faults; 0 plays each episode once, in order"
    )
    parser.add_argument("--replicated", action="store_true")
    parser.add_argument("--four", action="store_true", help="replicated, with four ledgers and store nodes")
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--workers", type=int, default=12, help="at least 6")
    parser.add_argument(
        "--worker-nodes", type=int, help="the machines that they are on; by default one for every two"
    )
    parser.add_argument("--episodes", help="only these, with commas between; see faults.py")
    parser.add_argument(
        "--no-disks", action="store_true", help="no loop devices, and so no sick disks or power cuts"
    )
    parser.add_argument("--no-trials", action="store_true", help="leave out the scripted trials at the end")
    parser.add_argument("--no-check", action="store_true", help="only record; run check.py afterwards")
    parser.add_argument("--trials", help="only these, with commas between")
    parser.add_argument(
        "--restore", choices=["kept", "ended", "none"], help="only the restore that leaves access so, or none"
    )
    parser.add_argument("--scripts", help="only these users of scripts/; --no-trials leaves out all")
    parser.add_argument(
        "--earlier", help="the Python of a version with SeaweedFS, to upgrade from at the end"
    )
    parser.add_argument("--racks", help="passed on to `kinmul up`")
    parser.add_argument("--coordinators", help="passed on to `kinmul up`")
    parser.add_argument("--set", action="append", default=[], help="passed on to `kinmul up`")
    parser.add_argument(
        "--out", type=Path, help="a new folder with a short path, for the record and the logs"
    )
    options = parser.parse_args()
    options.replicated |= options.four
    return options


def run_in_namespaces(folder):
    """Nothing inside can reach or outlive this process. The shell reaps the orphans of killed nodes."""
    unshare = ["unshare", "--net", "--pid", "--ipc", "--fork", "--mount-proc", "--kill-child"]
    shell = ["sh", "-c", 'ip link set lo up && "$@"; exit $?', "sh"]
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    argv, environment = (
        [*unshare, *shell, sys.executable, *sys.argv],
        os.environ | {"HISTORY_FOLDER": str(folder)},
    )
    inside = subprocess.Popen(argv, env=environment, start_new_session=True)
    try:
        inside.wait()
    finally:  # a process that waits for a hung disk cannot be killed
        for node in Path(f"/proc/{inside.pid}/root{folder}").glob("c/*/"):
            if node.stat().st_dev != folder.stat().st_dev:
                disks.unhang(node)
        inside.kill()
    return inside.wait()


def run_trials(record, shell, trials, only):
    from scenes import access, gateways, machines, segments, uploads

    def attempt(script, *arguments):
        if not only or script.__name__ in only.split(","):
            record.attempt(script, *arguments)

    with ThreadPoolExecutor(5) as beside:
        for script in (machines.visiting_worker, machines.ledger_beyond_loopback):
            beside.submit(attempt, script, trials)
        beside.submit(lambda: list(map(attempt, shell.trials())))
        for script in (segments.lost_packs, gateways.gateway_urls, uploads.upload_urls, access.later_member):
            beside.submit(attempt, script, trials)
        beside.map(attempt, trials.trials())
    for role in ("store", "ledger"):
        attempt(trials.only_disk_is_old, role)


def scripted_users(options, world, folder):
    from scripts.downloading import Downloads
    from scripts.growing import Adoptions, Appends
    from scripts.matrices import Herds, Matrices
    from scripts.relating import Relatives, Steps
    from scripts.sampling import Samples
    from scripts.spending import Usage
    from scripts.viewing import Genomes, Lookups, Views

    users = Appends, Adoptions, Views, Lookups, Genomes, Relatives, Steps
    users += Matrices, Herds, Samples, Downloads, Usage
    kinds = {each.__name__.lower(): each for each in users}
    names = options.scripts.split(",") if options.scripts else [] if options.no_trials else kinds
    return [kinds[name](world, folder, options.seed) for name in names]


def record_history(options, folder):
    from backups import Backups
    from cluster import Cluster, lay_out_four
    from earlier import upgrade
    from faults import EPISODES, Faults
    from files import Shell
    from load import USERS, Record, Researcher, World
    from scenes.gateways import Courier
    from scenes.screening import Screener
    from trials import Trials

    logging.getLogger("kinmul").setLevel(logging.ERROR)  # every client would say that it is still trying
    warnings.simplefilter("ignore", UserWarning)  # such as what each merge has lost
    flags = ["--workers", str(options.workers)]
    for setting in [*SETTINGS, *options.set]:
        flags += ["--set", setting]
    machines = ["--worker-nodes", str(options.worker_nodes or options.workers // 2)]
    layout = ["--replicated", "--set", "store.capacity_bytes=4e9"] * options.replicated
    layout += ["--tls"] * options.tls
    layout += ["--coordinators", options.coordinators] * bool(options.coordinators)
    layout += ["--racks", options.racks] * bool(options.racks)
    if options.four:
        lay_out_four(folder, options.tls)
    with Cluster(folder, flags + machines + layout, own_disks=not options.no_disks) as cluster:
        record = Record(folder)
        threading.excepthook = record.thread_died
        record.note("start", seed=options.seed, replicated=options.replicated, workers=options.workers)
        world = World(cluster, record)
        shell, trials = Shell(world, folder, "shell", options.seed), Trials(cluster, world, options.seed)
        faults, backups = Faults(cluster, world, trials, options.seed), Backups(cluster, world)
        readers = Courier(cluster, world, options.seed), Screener(world, "probe", f"{options.seed} screen")
        faults.settle()
        scripts = scripted_users(options, world, folder)
        threads = [
            threading.Thread(target=each.run, daemon=True)
            for each in (backups, shell, trials, *readers, *scripts)
        ]
        for user in USERS:
            for timeout in (6, 75):  # the impatient thread leaves calls whose outcome is unknown
                researcher = Researcher(world, user, f"{options.seed} {user} {timeout}", timeout)
                threads.append(
                    threading.Thread(target=researcher.run, args=(f"{user}-{timeout}",), daemon=True)
                )
        for thread in threads:
            thread.start()
        try:
            faults.run(options.seconds, options.episodes.split(",") if options.episodes else list(EPISODES))
        finally:
            world.stop.set()
        record.note("faults over")
        for thread in threads:
            thread.join(200)
        faults.audit()
        for script in scripts:
            record.attempt(script.conclude, trials)
        if not options.no_trials:
            run_trials(record, shell, trials, options.trials)
        shell.tidy()
    for access in ("kept", "ended"):
        if (options.restore or ("kept" if options.no_trials else access)) == access:
            record.attempt(backups.restore, faults, [*flags, "--worker-nodes", "3"], access, scripts)
    backups.tidy()
    if options.earlier:
        record.attempt(upgrade, record, folder, options.earlier, options.seed)
    record.close()


def main():
    options = arguments()
    if "HISTORY_FOLDER" not in os.environ:
        folder = (options.out or Path(tempfile.mkdtemp(prefix="h"))).resolve()
        folder.mkdir(exist_ok=True)
        folder.chmod(0o755)
        if run_in_namespaces(folder):
            sys.exit(2)
        check = [sys.executable, Path(__file__).with_name("check.py"), folder]
        sys.exit(0 if options.no_check else subprocess.call(check))
    folder = Path(os.environ["HISTORY_FOLDER"])
    os.environ |= {
        "TMPDIR": str(folder),
        "XDG_CACHE_HOME": str(folder / "cache"),
        "XDG_STATE_HOME": str(folder / "state"),
    }
    print(f"The record and the logs go to {folder}", flush=True)
    record_history(options, folder)
    os._exit(0)  # a call that hangs must not hold this up


if __name__ == "__main__":
    main()
