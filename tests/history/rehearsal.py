"""The run on separate machines, rehearsed on this one. It needs root, since each machine gets a disk image.

    python -m tests.history.rehearsal FOLDER --seed 1 --seconds 500

The machines share a clock and a network, so those are left alone, and a power cut would be only a kill.
The record and the nodes' output stay in FOLDER.
"""

import argparse
import contextlib
import os
import shutil
import subprocess
import sys
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path

import kinmul
from kinmul.supervision import ports
from tests.cluster import KINMUL, running, wait_until
from tests.history.record import Fault
from tests.history.recorder import Recorder
from tests.history.schedule import LONG_SHARE, Machines, Schedule

KINDS = ("kill", "freeze", "empty disk", "old disk", "full disk")
SERVICES = ("coordinator", "head", "ledger", "store")
HISTORY = [sys.executable, "-m", "tests.history"]


class Rehearsal:
    def __init__(self, folder: Path, machines: Machines) -> None:
        self.folder, self.machines, self.record = folder, machines, folder / "record.jsonl"
        self.names = [name for role in (*SERVICES, "worker") for name in machines.of(role)]
        blocks = ports.free_blocks()
        self.ports = {name: next(blocks) for name in (*self.names, "etcd-0", "etcd-1", "etcd-2")}
        init = [*KINMUL, "init", "--out", folder / "cluster.toml", "--tls"]
        for role in (*SERVICES, "etcd"):
            init += [f"--{role}", ",".join(self._addresses(role))]
        subprocess.run(init, check=True, capture_output=True)
        os.environ |= {
            "KINMUL_URL": ",".join(f"https://{address}" for address in self._addresses("coordinator")),
            "KINMUL_TOKEN": tomllib.loads((folder / "cluster.toml").read_text())["secrets"]["admin_token"],
            "KINMUL_CA": str(folder / "cluster.ca.pem"),
        }

    def _addresses(self, role: str) -> list[str]:
        return [f"127.0.0.1:{port}" for name, port in self.ports.items() if name.startswith(role)]

    @contextlib.contextmanager
    def disks(self) -> Iterator[None]:
        with contextlib.ExitStack() as undo:
            for name in self.names:
                image, disk = self.folder / f"{name}.img", self.folder / "disks" / name
                disk.mkdir(parents=True)
                subprocess.run(["mkfs.ext4", "-q", "-m0", image, "4G"], check=True, capture_output=True)
                subprocess.run(["mount", "-o", "loop", image, disk], check=True)
                image.unlink()
                undo.callback(subprocess.run, ["umount", "--lazy", disk])
            undo.callback(shutil.rmtree, self.folder / "old", ignore_errors=True)
            yield

    @contextlib.contextmanager
    def up(self, *schedule: str) -> Iterator[None]:
        processes = [subprocess.Popen(self._command(name, *schedule)) for name in self.names]
        try:
            yield
        finally:
            for process in processes:
                process.terminate()
            for process in processes:
                process.wait()

    def _command(self, name: str, *schedule: str) -> list[str | Path]:
        config = "cluster.pool.toml" if name.startswith(("head", "worker")) else "cluster.toml"
        command = [sys.executable, "-m", "tests.history.machine", name, "--config", self.folder / config]
        command += ["--dir", self.folder / "disks" / name, "--old", self.folder / "old" / name, *schedule]
        command += ["--record", self.folder / f"faults-{name}.jsonl", "--workers", str(self.machines.workers)]
        if name.startswith("worker"):
            command += ["--", "--port", str(self.ports[name]), "--set", "worker.share_cache=true"]
            command += ["--set", "worker.cores=0.5", "--set", "worker.memory_bytes=250e6"]
        return command

    def wait_for_workers(self) -> None:
        wanted = self.machines.worker_machines * self.machines.workers
        with kinmul.connect(timeout=300) as admin:
            wait_until(lambda: sum(one.state == "live" for one in admin.workers()) == wanted, "workers", 300)

    def step(self, step: str, *options: str | Path) -> list[str | Path]:
        return [*HISTORY, step, self.record, *options]

    def cut(self, kind: str, since: float, machines: list[str]) -> None:
        Recorder(self.record).write(Fault(kind, self.machines.nodes(*machines), since, time.time()))

    def strike_under_load(self, seconds: float, seed: int, kinds: list[str], long_share: float) -> None:
        schedule, backups = self.folder / "schedule.jsonl", self.folder / "backups"
        for fault in Schedule(self.machines, seconds, seed, kinds, long_share).faults:
            Recorder(schedule).write(fault)
        with self.up():
            self.wait_for_workers()
            common = "--replicated", "--seconds", "1e6", "--seed"
            loads = [
                subprocess.Popen(
                    self.step("load", *common, str(2 * seed), "--users", "3", "--pause-s", "0.5")
                ),
                subprocess.Popen(
                    self.step(
                        "load",
                        *common,
                        str(2 * seed + 1),
                        "--habits",
                        "hoarding",
                        "--users",
                        "1",
                        "--threads",
                        "2",
                    )
                ),
            ]
            time.sleep(20)
            cut = time.time()
        with self.up("--schedule", str(schedule), "--start", str(start := time.time())):
            self.wait_for_workers()
            self.cut("kill", cut, self.names)
            time.sleep(max(0, start + 0.75 * seconds - time.time()))
            subprocess.run(
                self.step("backup", "--config", self.folder / "cluster.toml", "--backups", backups)
            )
            time.sleep(max(0, start + seconds + 30 - time.time()))
            for load in loads:
                load.terminate()
            for load in loads:
                load.wait()

    def audit(self) -> None:
        since = time.time()
        for name in self.machines.of("worker"):
            shutil.rmtree(self.folder / "disks" / name / name)
        with self.up():
            self.wait_for_workers()
            self.cut("kill", since, self.names)
            subprocess.run(self.step("audit"), check=True)

    def restore(self, record: Path) -> None:
        with running(workers=4) as cluster:
            where = (
                "--config",
                cluster.dir / "cluster.toml",
                "--backups",
                self.folder / "backups",
                "--into",
                record,
            )
            subprocess.run(self.step("restore", *where), env=os.environ | cluster.env, check=True)
        shutil.rmtree(self.folder / "backups")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--seconds", type=float, default=500)
    parser.add_argument("--worker-machines", type=int, default=8)
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=KINDS)
    parser.add_argument(
        "--long-share", type=float, default=LONG_SHARE, help="of the faults, which last 75 s more"
    )
    options = parser.parse_args()
    (folder := options.folder.resolve()).mkdir(parents=True)
    rehearsal = Rehearsal(folder, Machines(stores=3, worker_machines=options.worker_machines, workers=2))
    with rehearsal.disks():
        rehearsal.strike_under_load(options.seconds, options.seed, options.kinds, options.long_share)
        rehearsal.audit()
    rehearsal.restore(restored := folder / "restored.jsonl")
    faults = sorted(folder.glob("faults-*.jsonl"))
    records = rehearsal.record, restored
    return max(subprocess.run([*HISTORY, "check", record, *faults]).returncode for record in records)


if __name__ == "__main__":
    sys.exit(main())
