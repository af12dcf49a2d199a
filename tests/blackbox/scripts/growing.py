"""Cohorts that grow: appends that race, and jobs that adopt tiles while their lenders are deleted."""

import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import cached_property, partial

import numpy as np
import pandas
import truth
from scripts.script import Script, has_records

import kinmul

SAMPLES, MARKERS, FIRST_WITH_HOLES = 6600, 2051, 5900
KINSHIP = {"reducer": "kinship", "minimum": 0.0482135}


def labelled(calls, rows):
    return pandas.DataFrame(calls[rows], index=[f"s{row}" for row in rows])


class Appends(Script):
    promise = 64

    def play(self):
        """Three batches are each sent twice under one key, and all at once."""
        ends = np.cumsum([self.random.choice([1, 256, self.random.randint(2, 300)]) for _ in range(4)])
        calls, name = self.calls(ends[-1], 20011, self.chance(0.5)), uuid.uuid4().hex
        first, *batches = np.split(np.arange(ends[-1]), ends[:-1])
        base = self.step(
            "upload", lambda: self.client.upload(labelled(calls, first), name, missing="pairwise")
        )
        self.step("share", lambda: base.share_with(self.colleagues_name))

        def append(client, rows):
            send = partial(client.append, name, labelled(calls, rows), missing="pairwise")
            return self.step(f"append to {name}", lambda: send(key=f"{name}-{rows[0]}")).info

        with ThreadPoolExecutor(6) as threads:
            made = list(threads.map(append, [self.client] * 3 + [self.impatient] * 3, batches * 2))
        ids = [each.id for each in made]
        self.trial("one key makes one version", ids[:3] == ids[3:] and len(set(ids)) == 3, ids)
        order = sorted(range(3), key=lambda at: made[at].samples)
        rows, newest = np.concatenate([first, *(batches[at] for at in order)]), made[order[-1]]
        self.holds("the name and the share pass on", lambda: self.colleague.cohort(name).id == newest.id)
        self.step("unshare", lambda: self.client.cohort(name).stop_sharing_with(self.colleagues_name))
        for id in base.id, *ids[:3]:
            self.step("a share ends on every version", partial(self.colleague.cohort, id), "not-found")
            if id != newest.id and self.chance(0.6):
                self.delete(self.step("find a version", partial(self.client.cohort, id)))

        def is_whole(client):
            named = client.cohort(name).labels().samples == [f"s{row}" for row in rows]
            return named and self.multiplies_to(client, name, calls[rows])

        self.holds(what := f"{name} has each batch once", partial(is_whole, self.client))
        if not self.keeps(what, is_whole):
            twin = self.step("upload", lambda: self.colleague.upload(calls[rows], missing="pairwise"))
            self.trial("a version has the hash of one upload", twin.info.digest == newest.digest)
            self.delete(twin)
            self.delete(self.step("find the name", partial(self.client.cohort, name)))
            self.deleted += [base.id, *ids[:3]]


class Adoptions(Script):
    promise, most_kept = 65, 3

    @cached_property
    def people(self):
        """With their table and pairs. Each round shuffles the markers, which changes only the chunks."""
        calls = self.calls(SAMPLES, MARKERS)
        calls[4300::50] = calls[:2300:50]
        calls[FIRST_WITH_HOLES:, ::97] = -1
        table = truth.product(*[np.maximum(calls, 0)] * 2)
        return calls, table, truth.pairs_of(calls, calls, True, KINSHIP["minimum"])

    def is_right(self, job, options, rows, client):
        (_, table, pairs), result = self.people, client.job(job).result(75)
        if list(result.row_samples) != [f"s{row}" for row in rows]:
            return False
        if options.get("reducer") == "kinship":
            wanted = np.isin(pairs[0], rows) & np.isin(pairs[1], rows[options.get("new_from", [0])[0] :])
            places = [rows.searchsorted(each[wanted]) for each in pairs[:2]]
            return has_records(result, truth.PAIR_FIELDS, [*places, *(each[wanted] for each in pairs[2:])])
        table = table[rows][:, rows]
        if not options:
            return np.array_equal(result[:], table)
        at = np.nonzero(table >= options["minimum"])
        return has_records(result, truth.ENTRY_FIELDS, [*at, table[at]])

    def compare(self, job, options, rows, client=None):
        """Returns the number of tiles that the job has adopted."""
        client = client or self.client
        self.holds(f"{job.id} {options} is exact", partial(self.is_right, job.id, options, rows, client))
        return self.step("report", lambda: client.job(job.id).report())["tiles"].get("adopted", 0)

    def play(self):
        pick, name = self.random, uuid.uuid4().hex
        calls = self.people[0][:, pick.sample(range(MARKERS), MARKERS)]
        above = {"reducer": "above", "minimum": int(np.quantile(self.people[1][:200], 0.999))}
        options, rows = pick.choice([{}, above, KINSHIP, KINSHIP]), np.arange(pick.randint(5300, 6000))
        removed = pick.sample(range(4000), 3) * self.chance(0.3)

        def start(cohort):
            if removed:
                cohort = self.step("filter", partial(cohort.filter, remove=[f"s{row}" for row in removed]))
            return self.submit(cohort.id, **options)

        upload = partial(self.client.upload, labelled(calls, rows), name, missing="pairwise")
        versions = [self.step("upload", upload)]
        self.compare((jobs := [start(versions[0])])[0], options, np.delete(rows, removed))
        all_adopted = True
        for _ in range(3):
            batch = np.arange(len(rows), len(rows) + pick.choice([1, pick.randint(2, 200)]))
            send = partial(self.client.append, name, labelled(calls, batch), missing="pairwise")
            versions.append(self.step(f"append to {name}", partial(send, key=uuid.uuid4().hex)))
            rows = np.arange(batch[-1] + 1)
            jobs.append(start(versions[-1]))
            if self.chance(0.25):
                self.delete(jobs[-2])
            adopted = self.compare(jobs[-1], options, np.delete(rows, removed))
            self.met["views that adopted" if removed else "jobs that adopted"] += bool(adopted)
            all_adopted &= bool(adopted)
            self.delete(jobs[-2])
            self.delete(versions[-2])

        only_new = KINSHIP | {"new_from": [int(batch[0])]}
        self.compare(new := self.submit(name, **only_new), only_new, rows)
        self.step("share", lambda: versions[-1].share_with(self.colleagues_name))
        theirs = self.submit(name, self.colleague, **options)
        adopted = self.compare(theirs, options, rows, self.colleague)
        self.record.trial(17, "a colleague adopts none of the owner's tiles", not adopted, adopted)
        self.delete(new)
        self.delete(theirs)
        is_right = partial(self.is_right, jobs[-1].id, options, np.delete(rows, removed))
        if not (all_adopted and self.keeps(jobs[0].id, is_right)):
            self.delete(jobs[-1])
            self.delete(versions[-1])
            self.deleted += [each.id for each in (*jobs, *versions)]

    def conclude(self, trials):
        """What is kept goes by its first lender, whose objects the store then loses."""
        super().conclude(trials)
        for _, lender, is_right in self.kept:
            keys = trials.keys(lender)
            assert keys
            for key in keys:
                trials.bucket.delete(key)
            with trials.owed(30, what := f"{len(keys)} lost objects of a deleted lender are computed again"):
                with suppress(kinmul.Corrupt):
                    self.trial("lost adopted tiles are never read wrongly", is_right(self.client))
                trials.trial(30, what, is_right(self.client))
