"""Tables that are fetched while their jobs run, by downloads that are killed, damaged and resumed."""

import os
import shutil
import subprocess
import time
from contextlib import suppress
from functools import cached_property, partial

import numpy as np
import truth
import zarr
from files import KINMUL
from scripts.script import Script

import kinmul

SAMPLES, MARKERS, REPEATS = (6200, 5000), 4099, 12  # repeated markers make a long job with a cheap truth
NARROW = {"p": 1, "q": 2, "workers": 3}  # so that the job lasts


def files_of(out):
    """The files of the draft that is to become `out`."""
    return [
        os.path.join(folder, name)
        for draft in out.parent.glob(f"{out.name}*.partial-*")
        for folder, _, names in os.walk(draft)
        for name in names
    ]


def bytes_of(out):
    with suppress(FileNotFoundError):
        return sum(os.stat(file).st_blocks * 512 for file in files_of(out))
    return 0


class Downloads(Script):
    promise = 147

    @cached_property
    def cohorts(self):
        calls = [self.calls(samples, MARKERS) for samples in SAMPLES]
        stored = [self.step("upload", partial(self.client.upload, np.tile(each, REPEATS))) for each in calls]
        return [each.id for each in stored], REPEATS * truth.product(*calls)

    def play(self):
        (ids, table), turn = self.cohorts, self.random.choice([1, -1])
        (folder := self.folder / "downloads").mkdir(exist_ok=True)
        out, (a, b) = folder / f"table{self.random.choice(['.npy', '.zarr'])}", ids[::turn]
        way = self.random.choice([self.save_early, self.resume, self.cancel])
        code = self.random.choice([{}, NARROW, NARROW])
        if self.chance(0.3):  # the draft of another table lies in the way
            self.interrupt(other := self.submit(a, reuse=False), out)
            self.delete(other)
            shutil.rmtree(out, ignore_errors=True) if out.is_dir() else out.unlink(missing_ok=True)
        job = self.submit(a, b=b, reuse=False, **code)
        if way(job, out):
            got = np.load(out) if out.suffix == ".npy" else zarr.open_array(out, mode="r")[:]
            right = np.array_equal(got, table if turn == 1 else table.T)
            self.trial(
                f"{way.__name__} gives {job.id} as {out.name}", right and not files_of(out), files_of(out)
            )
        self.met[way.__name__] += 1
        self.delete(job)
        shutil.rmtree(folder)
        self.world.stop.wait(5)

    def save_early(self, job, out):
        states = []

        def progress(read, _):
            if read and not states:
                states.append(job.info.state)

        self.step("save", lambda: job.save(out, progress, timeout=self.random.choice([3, 75])))
        self.met["had tiles before done"] += states == ["running"]
        return True

    def fetch(self, job, out):
        environment = os.environ | {"KINMUL_URL": self.world.url, "KINMUL_TOKEN": self.token}
        argv = [*KINMUL, "fetch", job.id, "--out", out]
        return subprocess.Popen(
            argv, env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
        )

    def interrupt(self, job, out):
        """Kills a download once its draft has grown. Returns whether that came too late."""
        process, enough = self.fetch(job, out), bytes_of(out) + self.random.uniform(1e6, 30e6)
        while process.poll() is None and bytes_of(out) < enough:
            time.sleep(0.005)
        process.kill()
        process.communicate()
        return out.exists()

    def resume(self, job, out):
        """Between the tries, the draft loses parts of its files, as in a power cut."""
        for _ in range(self.random.randint(1, 2)):
            if self.interrupt(job, out):
                break
            self.met["resumed"] += bytes_of(out) > 0
            for path in filter(lambda _: self.chance(0.4), files_of(out)):
                with open(path, "r+b") as file:
                    place = self.random.randint(0, size := os.path.getsize(path)) // 4096 * 4096
                    file.seek(place)
                    file.truncate() if self.chance(0.3) else file.write(bytes(min(size - place, 1 << 20)))

        def finish():
            said = (process := self.fetch(job, out)).communicate()[1]
            if process.returncode:
                raise (kinmul.Unavailable if "Traceback" not in said and "answer" in said else RuntimeError)(
                    said
                )

        self.step(f"fetch {job.id} again", finish)
        return True

    def cancel(self, job, out):
        """The job is cancelled at its first tile. The file must be there exactly if it was done by then."""
        cancelled = []

        def progress(read, _):
            if read and not cancelled:
                cancelled.append(self.step("cancel", lambda: self.client.job(job.id).cancel()))

        def save():
            with suppress(kinmul.JobFailed):
                job.save(out, progress, timeout=75)

        self.step("save", save)
        done = self.step("look", lambda: self.client.job(job.id).state) == "done"
        self.trial(f"{job.id} leaves a file only if it is done", out.exists() == done and not files_of(out))
        self.met["cancelled in a download"] += not done
        return done
