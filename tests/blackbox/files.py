"""A researcher who has only files and the command line. Each result is compared at once, as a trial."""

import itertools
import os
import random
import shutil
import signal
import subprocess
import sys
import time

import numpy as np
import pandas
import truth
import zarr

import kinmul

KINMUL = [sys.executable, "-m", "kinmul"]


def write_bed(prefix, calls, ids, order=None, swapped=(), chromosomes=None):
    """`order` shuffles the markers, and those in `swapped` count their other allele."""
    order, calls = np.arange(calls.shape[1]) if order is None else order, calls.copy()
    swapped = np.isin(np.arange(calls.shape[1]), swapped)
    calls[:, swapped] = np.where(calls[:, swapped] < 0, -1, 2 - calls[:, swapped])
    codes = np.pad(np.array([3, 2, 0, 1], np.uint8)[calls[:, order].T], ((0, 0), (0, -len(ids) % 4)))
    packed = sum(codes[:, place::4] << 2 * place for place in range(4))
    prefix.with_suffix(".bed").write_bytes(b"\x6c\x1b\x01" + packed.astype(np.uint8).tobytes())
    prefix.with_suffix(".fam").write_text("".join(f"f{id} {id} 0 0 0 -9\n" for id in ids))
    chromosomes = np.ones(calls.shape[1], int) if chromosomes is None else chromosomes
    lines = (f"{chromosomes[n]} rs{n} 0 {n + 1} {'G A' if swapped[n] else 'A G'}\n" for n in order)
    prefix.with_suffix(".bim").write_text("".join(lines))
    return prefix.with_suffix(".bed")


def plink2(*words):
    subprocess.run(
        ["plink2", "--threads", "1", "--memory", "640", *map(str, words)], check=True, capture_output=True
    )


class Shell:
    def __init__(self, world, folder, user, seed):
        self.world, self.record, self.random = world, world.record, random.Random(seed)
        self.folder, self.token = folder / user, world.admin.add_user(user)
        self.folder.mkdir()
        self._numbers = itertools.count()

    def start(self, *words, **more):
        environment = os.environ | {"KINMUL_URL": self.world.url, "KINMUL_TOKEN": self.token}
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "stdin": subprocess.DEVNULL}
        return subprocess.Popen([*KINMUL, *map(str, words)], env=environment, text=True, **pipes, **more)

    def command(self, *words, **more):
        began, process = self.record.now(), self.start(*words, **more)
        self.out, self.said = process.communicate()
        code = process.returncode
        self.record.note("command", t0=began, words=list(map(str, words)), code=code, said=self.said[-400:])
        self.record.trial(
            42, f"{words[0]} ends in order", code in (0, 1, 2) and "Traceback" not in self.said, self.said
        )
        return code

    def path(self, suffix=""):
        return self.folder / f"x{next(self._numbers)}{suffix}"

    def cohort(self, samples=None, markers=1001, holes=False, **layout):
        recipe = (
            self.random.getrandbits(40) | 1,
            samples or self.random.randint(10, 300),
            markers,
            holes,
            None,
        )
        ids = [f"s{recipe[0]:x}_{row}" for row in range(recipe[1])]
        return recipe, ids, write_bed(self.path(), truth.genotypes(recipe), ids, **layout)

    # Under faults

    def run(self):
        while not self.world.stop.wait(self.random.uniform(0, 2)):
            self.record.attempt(self.random.choice([self.multiply, self.kinship, self.grm]))

    def two_cohorts(self):
        """Returns the recipes, the IDs, the command's words, and the promise that is at stake."""
        holes, form = self.random.random() < 0.4, self.random.choice(["bed", "pgen", "vcf", "aligned"])
        order = np.array(self.random.sample(range(1001), 1001))
        a = self.cohort(holes=holes)
        b = self.cohort(holes=holes, **({"order": order, "swapped": order[::7]} if form == "aligned" else {}))
        words = [a[2], b[2], *["--missing", "pairwise"] * holes, *["--align"] * (form == "aligned")]
        if form in ("pgen", "vcf"):
            making = ["--make-pgen"] if form == "pgen" else ["--export", "vcf", "bgz", "id-paste=iid"]
            plink2("--bfile", b[2].with_suffix(""), *making, "--out", out := self.path())
            words[1] = out.with_suffix(".pgen" if form == "pgen" else ".vcf.gz")
        return (a[0], b[0]), (a[1], b[1]), words, 22 if form == "aligned" else 21

    def produces(self, out, *words):
        code = self.command(*words)
        self.record.trial(
            23, f"{words[0]} leaves its file only on success", out.exists() == (code == 0), self.said
        )
        self.record.trial(
            39, f"{words[0]} of sound files is not refused", code != 2 and "Traceback" not in self.said
        )
        return code == 0

    def verified(self, out, words):
        self.record.trial(
            20, f"verify passes a right {out.suffix}", self.command("verify", out, *words) == 0, self.said
        )

    def found_out(self, what, out, words):
        self.record.trial(20, f"verify finds {what}", self.command("verify", out, *words) == 1, self.said)

    def multiply(self):
        (recipes, _, words, promise), out = (
            self.two_cohorts(),
            self.path(self.random.choice([".npy", ".zarr"])),
        )
        if self.produces(out, "multiply", *words, "--out", out):
            table = np.load(out, "r+") if out.suffix == ".npy" else zarr.open_array(out, mode="r+")
            for number in (11, promise):
                self.record.trial(
                    number, f"multiply {words}", np.array_equal(table[:], truth.table(*recipes))
                )
            self.verified(out, words)
            table[tuple(map(self.random.randrange, table.shape))] += 1
            self.found_out("an entry that is off by one", out, words)

    def kinship(self):
        (recipes, ids, words, promise), out = self.two_cohorts(), self.path(".kin0")
        words += ["--min", 0.0131357]
        if self.produces(out, "kinship", *words, "--out", out):
            got = pandas.read_csv(out, sep="\t").rename(columns=lambda name: name.lstrip("#"))
            got = list(got[["IID1", "IID2", "NSNP", "HETHET", "IBS0"]].itertuples(False, None))
            pairs = zip(*truth.pairs(*recipes, False, 0.0131357)[:5], strict=True)
            wanted = [(ids[0][row], ids[1][column], *counts) for row, column, *counts in pairs]
            for number in (12, promise):
                self.record.trial(number, f"kinship {words}", got == wanted)
            self.verified(out, words)
            if wanted:
                out.write_text("".join(out.read_text().splitlines(True)[:-1]))
                self.found_out("a pair that was left out", out, words)

    def grm(self):
        (recipe, ids, bed), prefix = self.cohort(holes=True), self.path()
        words, out = [bed, "--missing", "pairwise"], prefix.with_suffix(".grm.bin")
        if self.produces(out, "grm", *words, "--out", prefix):
            got, wanted = (
                np.fromfile(out, "<f4"),
                truth.relationships(recipe, "gcta")[0][np.tril_indices(len(ids))],
            )
            listed = prefix.with_suffix(".grm.id").read_text().split()[1::2]
            self.record.trial(
                13, f"grm {bed}", listed == ids and np.allclose(got, wanted, rtol=1e-7, atol=1e-7)
            )
            self.verified(out, words)
            got[self.random.randrange(got.size)] += 1e-4
            got.tofile(out)
            self.found_out("a relationship that is off by 1e-4", out, words)

    # In calm

    def trials(self):
        return [
            self.mistakes, self.fam_with_a_heading, self.list_from_a_pipe, self.out_is_the_input,
            self.second_matrix, self.wrong_families, self.unrelated, self.interruptions,
        ]  # fmt: skip

    def refuses(self, promise, what, *words):
        code = self.command("multiply", *words, "--out", out := self.path(".npy"))
        self.record.trial(
            promise, f"{what} is refused", code == 1 and not out.exists(), f"{code} {self.said}"
        )

    def mistakes(self):
        self.refuses(21, "a missing call", self.cohort(holes=True)[2])
        self.refuses(21, "another allele", self.cohort()[2], self.cohort(swapped=[5])[2])
        (bed := self.cohort()[2]).write_bytes(bed.read_bytes()[:-3])
        self.refuses(21, "a truncated file", bed)
        calls = truth.genotypes((1, 4, 1001, False, None))
        self.refuses(22, "a duplicate ID", write_bed(self.path(), calls, "abca"))
        self.refuses(22, "a duplicate marker", write_bed(self.path(), calls, "abcd", order=[0, 1, 2, 1]))
        halves = [
            write_bed(self.path(), calls, "abcd", order=order) for order in (range(500), range(450, 1001))
        ]
        self.refuses(22, "markers that are not listed, without --absent", *halves, "--align")
        self.refuses(22, "losing most markers", *halves, "--align", "--absent", "missing")
        self.record.trial(42, "a wrong command line exits 2", self.command("multiply", "--nonsense") == 2)

    def fam_with_a_heading(self):
        (recipe, ids, bed), out = self.cohort(41), self.path(".kin0")
        (fam := bed.with_suffix(".fam")).write_text("#FID IID PAT MAT SEX PHENO1\n" + fam.read_text())
        if self.command("kinship", bed, "--min", 0.2, "--missing", "pairwise", "--out", out) == 0:
            got, wanted = (
                list(pandas.read_csv(out, sep="\t")["IID1"]),
                truth.pairs(recipe, recipe, True, 0.2)[0],
            )
            self.record.trial(
                21, "a heading in a .fam shifts no ID", got == [ids[row] for row in wanted], got
            )

    def list_from_a_pipe(self):
        a, b, out, (reader, writer) = self.cohort(900), self.cohort(900), self.path(".npy"), os.pipe()
        with open(writer, "w") as pipe:
            pipe.write("".join(f"{one}\n{other}\n" for one, other in zip(a[1], b[1], strict=True)))
        code = self.command(
            "multiply", a[2], b[2], "--keep", f"/dev/fd/{reader}", "-o", out, pass_fds=[reader]
        )
        os.close(reader)
        shape = np.load(out).shape if code == 0 else None
        self.record.trial(
            21, "--keep from a pipe keeps all, or is refused", shape in (None, (900, 900)), shape
        )

    def out_is_the_input(self):
        np.save(file := self.path(".npy"), truth.genotypes((3, 20, 1001, False, None)))
        before = file.read_bytes()
        self.command("multiply", file, "--out", file)
        self.record.trial(39, "--out does not replace the command's own input", file.read_bytes() == before)

    def second_matrix(self):
        first, second, prefix = self.cohort(20), self.cohort(20), self.path()
        self.command("grm", first[2], "--out", prefix)
        self.command("grm", second[2], "--sparse", 0.05, "--out", prefix)
        mixed = (
            prefix.with_suffix(".grm.bin").exists()
            and first[1][0] not in prefix.with_suffix(".grm.id").read_text()
        )
        self.record.trial(15, "a second matrix leaves no first under its IDs", not mixed)

    def wrong_families(self):
        bed, prefix = self.cohort(20)[2], self.path()
        self.command("grm", bed, "--out", prefix)
        (ids := prefix.with_suffix(".grm.id")).write_text("x" + ids.read_text())
        self.found_out("a wrong FID", prefix.with_suffix(".grm.bin"), [bed])

    def unrelated(self):
        (recipe, ids, bed), keep, theirs = self.cohort(300), self.path(".txt"), self.path()
        self.command("kinship", bed, "--min", 0.0442135, "--out", self.path(".kin0"), "--unrelated", keep)
        plink2("--bfile", bed.with_suffix(""), "--king-cutoff", 0.0442135, "--out", theirs)
        kept = {ids.index(line.split()[1]) for line in keep.read_text().splitlines() if line[0] != "#"}
        least = len(theirs.with_suffix(".king.cutoff.in.id").read_text().splitlines()) - 1
        related = any(
            {*pair} <= kept for pair in zip(*truth.pairs(recipe, recipe, True, 0.0442135)[:2], strict=True)
        )
        self.record.trial(12, "an unrelated set", len(kept) >= least and not related, (len(kept), least))

    def interruptions(self):
        (recipe, _, bed), out = self.cohort(4000, 20011), self.path(".npy")
        with kinmul.connect(self.world.url, self.token) as client:
            self.kill_when(
                lambda: time.sleep(self.random.uniform(1.5, 3)) or True, "upload", bed, "--name", "big"
            )
            code = self.command("upload", bed, "--name", "big")
            right = code == 0 and np.array_equal(
                client.cohort("big").counts(), truth.counts(truth.genotypes(recipe))
            )
            self.record.trial(37, "a killed upload is right when it is run again", right, self.said)
            before = {job.id for job in client.jobs(limit=1)}

            def new_jobs():
                return [job for job in client.jobs(limit=1) if job.id not in before]

            code = self.kill_when(new_jobs, "multiply", "big", "-o", self.path(".npy"), how=signal.SIGINT)
            (job := new_jobs()[0]).wait(120)
            self.record.trial(
                42, "Ctrl-C leaves the job running", code in (0, 130) and job.state == "done", code
            )
        self.kill_when(lambda: list(self.folder.glob(f"*{out.stem}.*")), "fetch", job.id, "--out", out)
        whole = not out.exists() or np.array_equal(np.load(out), truth.table(recipe, recipe))
        self.record.trial(23, "a killed download is whole or nameless", whole)
        code = self.command("fetch", job.id, "--out", out)
        right = code == 0 and np.array_equal(np.load(out), truth.table(recipe, recipe))
        stale = list(self.folder.glob(f"{out.name}*.partial-*/draft*"))
        self.record.trial(23, "a killed download is right when it is run again", right and not stale, stale)
        self.cancellation()

    def cancellation(self):
        """The job may be done before the cancellation arrives. The file must be there exactly if it is."""
        with kinmul.connect(self.world.url, self.token) as client:
            job, out = client.submit("big", reuse=False), self.path(".zarr")
            process = self.start("fetch", job.id, "--out", out)
            while process.poll() is None and not list(self.folder.glob(f"{out.name}.partial-*/*/c/*/*")):
                time.sleep(0.01)
            job.cancel()
        process.communicate()
        left = [path.name for path in self.folder.glob(f"{out.name}*")]
        expected = (0, [out.name]) if job.info.state == "done" else (1, [])
        self.record.trial(26, "only a done job leaves a file", (process.returncode, left) == expected, left)

    def kill_when(self, test, *words, how=signal.SIGKILL):
        process = self.start(*words, preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
        while process.poll() is None and not test():
            time.sleep(0.01)
        process.send_signal(how)
        process.communicate()
        return process.returncode

    def tidy(self):
        shutil.rmtree(self.folder)
