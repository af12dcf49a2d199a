"""Relationship matrices with every option, of files and of stored, filtered, grown and merged cohorts."""

import shutil
import subprocess
import uuid
from functools import partial

import numpy as np
import truth
from files import KINMUL, write_bed
from scripts.script import Script

import kinmul

ERROR = 1e-7
CHROMOSOMES = 3


def write_frequencies(path, frequency, pick):
    """In any order, and with either allele as REF."""
    lines = [
        f"1\trs{n}\tA\tG\t{1 - p!r}\t100\n" if pick.random() < 0.3 else f"1\trs{n}\tG\tA\t{p!r}\t100\n"
        for n, p in enumerate(frequency.tolist())
    ]
    path.write_text("#CHROM\tID\tREF\tALT\tALT_FREQS\tOBS_CT\n" + "".join(pick.sample(lines, len(lines))))
    return path


def write_values(path, values, pick):
    lines = [f"rs{n} {value}\n" for n, value in enumerate(values.tolist())]
    path.write_text("".join(pick.sample(lines, len(lines))))
    return path


def is_matrix(result, wanted, cutoff=None, within=True):
    if cutoff is None:
        got = result.to_numpy()
        return got.shape == wanted.shape and np.allclose(got, wanted, rtol=0, atol=ERROR)
    got, listed = result.read(), np.zeros(wanted.shape, bool)
    listed[at := (got["row"], got["column"])] = True
    must, may = (wanted >= cutoff + slack for slack in (ERROR, -ERROR))
    if within:
        must, may = (np.tril(each) | np.eye(len(each), dtype=bool) for each in (must, may))
    exactly = listed.sum() == got.size and not (must & ~listed).any() and not (listed & ~may).any()
    return exactly and np.allclose(got["value"], wanted[at], rtol=0, atol=ERROR)


class Matrices(Script):
    promise, most_kept = 138, 6

    def play(self):
        """Two studies have files. The second lacks some markers, and has others swapped and shuffled."""
        pick, markers = self.random, self.random.choice([1001, 4099])
        (folder := self.folder / f"m{uuid.uuid4().hex[:8]}").mkdir()
        seed, first = pick.getrandbits(40), pick.randint(30, 400)
        calls = truth.genotypes.__wrapped__(
            (seed, first + pick.randint(3, 300), markers, self.chance(0.7), None)
        )
        ids, chromosomes = (
            [f"s{row}" for row in range(len(calls))],
            np.arange(markers) * CHROMOSOMES // markers,
        )
        form = pick.choice(["file", "stored", "grown", "merged", "merged", "two", "two"])
        order = np.arange(markers)
        if aligned := form in ("merged", "two") and self.chance(0.6):
            order = np.array(pick.sample(range(markers), markers * 9 // 10))
        write = partial(write_bed, chromosomes=chromosomes + 1)
        files = [
            write(folder / "york", calls[:first], ids[:first]),
            write(folder / "leeds", calls[first:], ids[first:], order, order[::7] if aligned else ()),
        ]
        matching = {"align": True, "absent": "missing"} if aligned else {}
        rows = np.arange(first if form in ("file", "stored") else len(calls))
        used = np.isin(np.arange(markers), order)
        inputs, words, stored = self.store(form, files, matching, calls[:, used])

        options = {"method": pick.choice(["gcta", "plink2", "vanraden"])}
        options |= matching if form == "two" else {}
        options["missing"] = pick.choice(["mean", "pairwise"])
        if self.chance(0.3):
            rows = np.delete(rows, removed := pick.sample(range(first), 5))
            (folder / "out.txt").write_text("".join(f"fs{row} s{row}\n" for row in removed))
            options["remove"] = folder / "out.txt"
        if self.chance(0.4):
            options["maf"] = 0.05
            used &= truth.common(calls[rows], 0.05)
        draw = np.random.default_rng(seed + 1)  # with the genotypes' seed, groups would follow frequencies
        frequency, weights = truth.frequencies(calls[rows]), np.ones(markers)
        if self.chance(0.5):
            frequency = draw.integers(0, 65, markers) / 64
            options["read_freq"] = write_frequencies(folder / "base.afreq", frequency, pick)
        if self.chance(0.5):
            weights = draw.exponential(pick.choice([1e-3, 1, 1e3]), markers) * (draw.random(markers) > 0.1)
            options["weights"] = write_values(folder / "weights.txt", weights, pick)
        groups = {"": used}
        if form != "two" and self.chance(0.5):
            groups = self.groups(options, folder, used, chromosomes, draw)
        elif self.chance(0.3):
            options["sparse"] = 0.05
        sides = (rows[rows < first], rows[rows >= first]) if form == "two" else (rows, rows)

        def wanted(chosen):
            x, y = (calls[side][:, chosen] for side in sides)
            mean = options["missing"] == "mean"
            return truth.weighted_relationships(
                x, y, options["method"], mean, frequency[chosen], weights[chosen]
            )

        submit = partial(kinmul.grm, *inputs, client=self.client, detach=True, **options)
        job = self.step(what := f"{form} {matching} {options}", submit)

        def is_right(client):
            result = client.job(job.id).result(75)
            parts = {"": result} if "" in groups else result
            compare = partial(is_matrix, cutoff=options.get("sparse"), within=form != "two")
            return set(parts) == set(groups) and all(compare(parts[n], wanted(groups[n])) for n in groups)

        self.holds(what := f"{job.id} of {what}", partial(is_right, self.client))
        self.met.update([form, options["missing"], *options.keys() - {"method", "missing", "absent"}])
        self.verify(job, folder, words, form, options, pick.choice(sorted(groups)))
        if not self.keeps(what, is_right):
            self.delete(job)
        for cohort in stored:
            self.delete(cohort)
        shutil.rmtree(folder)

    def store(self, form, files, matching, shared):
        """Returns what `grm` is given, the words that `verify` needs, and the cohorts that were stored."""

        def upload(file, client=self.client):
            return self.step("upload", lambda: client.upload(file, missing="pairwise"))

        if form == "file":
            return files[:1], files[:1], []
        york = upload(files[0])
        if form == "stored":
            return [york], files[:1], [york]
        if form == "grown":
            grown = self.step("append", lambda: self.client.append(york, files[1], missing="pairwise"))
            return [grown], [files[0], "--batch", files[1]], [grown, york]
        leeds = upload(files[1]) if self.chance(0.5) else None
        stored = list(filter(None, [york, leeds]))
        if form == "two":
            return [york, leeds or files[1]], files, stored
        if self.chance(0.4):
            self.borrow(york, upload(files[1], self.colleague), matching, shared)
        both = self.merge(york, leeds or files[1], matching, shared)
        for cohort in stored:
            self.delete(cohort)
        return [both], files, [both]

    def merge(self, a, b, matching, shared):
        both = self.step("merge", lambda: self.client.merge(a, b, uuid.uuid4().hex, **matching))
        twin = self.step("upload", lambda: self.client.upload(shared, missing="pairwise"))
        self.record.trial(139, "a merged cohort has one upload's hash", both.info.digest == twin.info.digest)
        self.delete(twin)
        return both

    def borrow(self, york, theirs, matching, shared):
        self.step("share", lambda: theirs.share_with(self.name))
        both = self.merge(york, theirs.id, matching, shared)
        self.step("what is merged with a colleague's cannot be passed on", both.share, "bad-input")
        self.step("unshare", lambda: theirs.stop_sharing_with(self.name))
        self.step("it ends with the share", lambda: self.client.cohort(both.id), "not-found")
        self.delete(theirs)
        self.deleted += [both.id, theirs.id]
        self.met["merged with a colleague's"] += 1

    def groups(self, options, folder, used, chromosomes, draw):
        """Adds the options of a matrix for each group, and returns each matrix's markers by its name."""
        loco = options["loco"] = self.chance(0.5)
        if self.chance(0.5):
            names = draw.choice(["coding", "intron", "rest"], len(used), p=[0.1, 0.3, 0.6])
            names[~used & self.chance(0.5)] = "gone"  # a group that the filters empty gets no matrix
            options["partition"] = write_values(folder / "groups.txt", names, self.random)
        else:
            names, options["by_chr"] = (chromosomes + 1).astype(str), not loco
        prefix = "not" if loco else "chr" * ("by_chr" in options)
        for name in [name for name in ("loco", "by_chr") if not options.get(name, True)]:
            del options[name]
        return {f"{prefix}{name}": used & ((names == name) != loco) for name in set(names[used])}

    def verify(self, job, folder, words, form, options, group):
        """`verify` gets only the files. It must pass the result, and find one entry that is off."""
        sparse = "sparse" in options
        if form == "two":
            saved = out = folder / ("x.tsv" if sparse else "x.npy")
        else:
            saved, out = folder / "x", folder / f"x{'.' * bool(group)}{group}.grm.{'sp' if sparse else 'bin'}"
        self.step("save", lambda: job.result(75).save(saved))

        def run():
            return subprocess.run([*KINMUL, "verify", out, *words], capture_output=True, text=True)

        said, what = (done := run()).stdout + done.stderr, f"{out.name} of {form} {options}"
        named = all(f"--{name.replace('_', '-')}" in said for name in options.keys() & {"maf", "remove"})
        self.record.trial(
            140, f"verify passes {what}, and names its filters", not done.returncode and named, said
        )
        if sparse:
            lines = out.read_text().splitlines(True)
            if len(lines) < 3:
                return
            out.write_text("".join(lines[:-2] + lines[-1:]))
        else:
            values = np.load(out, "r+") if form == "two" else np.memmap(out, "<f4")
            values.flat[self.random.randrange(values.size)] += 1e-4
            values.flush()
        found = (done := run()).returncode == 1 and "Traceback" not in done.stderr
        self.record.trial(140, f"verify fails a spoiled {what}", found, done.stderr)


class Herds(Script):
    promise = 149

    def play(self):
        """A herd of several tiles grows twice under fixed frequencies. Its last batch may have holes."""
        pick, name, markers = self.random, uuid.uuid4().hex, 1001
        ends = np.cumsum([pick.randint(4300, 4600), pick.randint(1, 200), pick.randint(1, 200)])
        calls, draw = self.calls(ends[-1], markers), np.random.default_rng(pick.getrandbits(40))
        calls[ends[pick.randrange(3)] :, ::53] = -1
        frequency, weights = draw.integers(3, 62, markers) / 64, draw.exponential(1, markers)
        options = {"method": pick.choice(["gcta", "vanraden"]), "missing": pick.choice(["mean", "pairwise"])}
        options |= {"read_freq": frequency, "weights": weights}
        mean = options["missing"] == "mean"
        wanted = truth.weighted_relationships(calls, calls, options["method"], mean, frequency, weights)
        cutoff, jobs = pick.choice([None, float(np.quantile(wanted[:200], 0.999))]), []
        for start, end in zip([0, *ends], ends, strict=False):
            file = write_bed(self.folder / name, calls[start:end], [f"s{row}" for row in range(start, end)])
            store = (
                partial(self.client.append, name, file) if start else partial(self.client.upload, file, name)
            )
            self.step("upload or append", partial(store, missing="pairwise"))
            submit = partial(kinmul.grm, name, client=self.client, detach=True, sparse=cutoff, **options)
            jobs.append(job := self.step("submit", submit))
            self.holds(
                f"{job.id}, of {end} animals, {options['method']} {options['missing']} {cutoff}",
                lambda job=job, end=end: is_matrix(job.result(75), wanted[:end, :end], cutoff),
            )
            self.met["jobs that adopted"] += bool(self.step("report", job.report)["tiles"].get("adopted"))
        for thing in *jobs, self.step("find the name", partial(self.client.cohort, name)):
            self.delete(thing)
        for file in self.folder.glob(f"{name}.*"):
            file.unlink()
        self.world.stop.wait(10)
