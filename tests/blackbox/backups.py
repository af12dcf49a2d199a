"""An operator who makes backups during the faults, and in the end restores the last into another cluster."""

import json
import shutil
import subprocess

from cluster import Cluster, until
from files import KINMUL
from scenes.access import nothing_is_open

import kinmul

KEEP = 2


class Backups:
    def __init__(self, cluster, world):
        self.cluster, self.world, self.record = cluster, world, world.record
        self.folder, self.last, self.tried = cluster.folder / "backups", None, 0

    def command(self, verb, config, *words):
        began, argv = self.record.now(), [*KINMUL, verb, self.folder, "--config", config, "--json", *words]
        done = subprocess.run(argv, capture_output=True, text=True)
        self.record.note(
            "command", t0=began, words=[verb, *words], code=done.returncode, said=done.stderr[-400:]
        )
        self.record.trial(42, f"{verb} ends in order", "Traceback" not in done.stderr, done.stderr)
        return done

    def run(self):
        while not self.world.stop.wait(15):
            self.record.attempt(self.back_up)

    def back_up(self):
        self.tried += 1
        began, done = self.record.now(), self.command("backup", self.cluster.config, "--keep", str(KEEP))
        report = json.loads(done.stdout or "{}")
        self.record.trial(31, "a backup finds nothing lost", not report.get("lost"), report.get("lost"))
        if done.returncode == 0:
            self.last, kept = (
                (report["snapshot"], began),
                [each.name for each in self.folder.glob("snapshots/2*")],
            )
            self.record.trial(
                31, "--keep keeps the newest", report["snapshot"] in kept and len(kept) <= KEEP, kept
            )

    def restore(self, faults, flags, access, scripts):
        """Asks a new cluster for what was confirmed before the last backup began.

        `access` is "kept", and then it is asked for everything, deleted or not, or else "ended".
        """
        world, trial = self.world, self.record.trial
        assert self.last or not self.tried, f"none of {self.tried} backups succeeded"
        if not self.last:
            return
        (snapshot, began), keeping = self.last, ["--keep-access"] * (access == "kept")
        (folder := self.cluster.folder / access[0]).mkdir()
        with Cluster(folder, flags) as new, kinmul.connect(new.url, new.token, timeout=120) as admin:
            until(lambda: sum(each.state == "live" for each in admin.workers()) == world.pool, 120)
            until(new.role("store")[0].ready, 120)
            done = self.command("restore", new.config, "--snapshot", snapshot, *keeping)
            trial(32, "a restore succeeds", done.returncode == 0, done.stderr)
            world.url, things = new.url, world.jobs | world.cohorts
            earlier = {id for id in things if things[id]["confirmed"] < began}
            if keeping:
                faults.read_back("restored", sorted(earlier))
                faults.use_offers("restored", earlier)
                for script in scripts:
                    script.read_back("after a restore", began)
            else:
                nothing_is_open(faults, admin, earlier)
            done = self.command("restore", new.config, "--snapshot", snapshot)
            trial(32, "a restore refuses a used cluster", done.returncode == 1, done.stderr)

    def tidy(self):
        shutil.rmtree(self.folder, ignore_errors=True)
