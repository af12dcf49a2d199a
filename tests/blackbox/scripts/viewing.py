"""Views that become copies, lookups in a resident panel, and rows that are too long to be held whole."""

import uuid
from functools import cached_property, partial

import numpy as np
import truth
from files import write_bed
from scripts.script import Script, has_records

import kinmul

PANEL = 8300, 16_411  # just over 32 MB


class Views(Script):
    promise = 66

    def play(self):
        calls = self.calls(self.random.randint(200, 700), 20011, self.chance(0.5))
        kept = truth.filtered(calls, "maf", 0.2)
        parent = self.step("upload", lambda: self.client.upload(calls, missing="pairwise"))
        self.step("share", lambda: parent.share_with(self.colleagues_name))
        theirs = self.step("filter", lambda: self.colleague.cohort(parent.id).filter(maf=0.2))
        self.step("a borrowed view cannot be passed on", theirs.share, "bad-input")
        job = self.submit(theirs.id, self.colleague)
        self.step("unshare", lambda: parent.stop_sharing_with(self.colleagues_name))
        self.step(
            "a borrowed view ends with its share", lambda: self.colleague.cohort(theirs.id), "not-found"
        )

        view = self.step("filter", lambda: parent.filter(maf=0.2))
        self.trial("a view stores no genotypes", view.info.view and view.info.size_bytes < kept.size / 16)
        if self.chance(0.5):
            self.step("name a view", partial(view.rename, uuid.uuid4().hex))
            copy, wanted = view, kept
        else:
            send = partial(self.client.append, view, kept[:9], key=uuid.uuid4().hex, missing="pairwise")
            copy, wanted = self.step("append to a view", send), np.vstack([kept, kept[:9]])
        self.delete(parent)
        table = truth.product(*[np.maximum(kept, 0)] * 2)
        self.holds("a job outlives its view and the parent", lambda: np.array_equal(job.result(75)[:], table))
        self.delete(job)
        is_whole = partial(self.multiplies_to, cohort=copy.id, calls=wanted)
        self.holds(what := f"{copy.id} outlives its parent", partial(is_whole, self.client))
        self.deleted += [parent.id, theirs.id]
        if not self.keeps(what, is_whole):
            self.delete(copy)
            self.deleted += [copy.id, view.id]

    def conclude(self, trials):
        super().conclude(trials)
        (parent := self.client.upload(self.calls(60, 1001))).share_with(self.colleagues_name)
        for theirs in (shared := self.colleague.cohort(parent.id)), shared.filter(maf=0.2):
            with trials.owed(39, what := "a colleague's append is refused"):
                batch = np.ones((2, theirs.shape[1]), np.int8)
                trials.trial(44, what, trials.refused(self.colleague.append, theirs, batch))


class Lookups(Script):
    promise = 67

    @cached_property
    def panel(self):
        calls = self.calls(*PANEL, self.chance(0.5))
        file = write_bed(self.folder / "panel", calls, [f"p{row}" for row in range(len(calls))])
        stored = self.step("upload", lambda: self.client.upload(file, missing="pairwise"))
        file.unlink()
        return calls, stored

    def play(self):
        """Relatives of the panel's people mostly lack a tenth of its markers, and swap others' alleles."""
        (calls, stored), pick, markers = self.panel, self.random, PANEL[1]
        few = calls[pick.sample(range(len(calls)), pick.choice([1, 1, 3, 70]))]
        few[:, : markers // 3] = calls[: len(few), : markers // 3]
        order = np.array(pick.sample(range(markers), markers * 9 // 10))
        order, swapped = (np.arange(markers), []) if self.chance(0.4) else (order, order[::7])
        file = write_bed(self.folder / "few", few, [f"n{row}" for row in range(len(few))], order, swapped)
        few[:, np.setdiff1d(range(markers), order)] = -1
        options = {"client": self.client, "align": True, "absent": "missing", "missing": "pairwise"}
        if self.chance(0.3):
            result = self.step("look up", lambda: kinmul.multiply(stored, file, **options))
            table = truth.product(np.maximum(calls, 0), np.maximum(few, 0))
            self.holds("a lookup's table is exact", lambda: np.array_equal(result[:], table))
        else:
            least, turn = pick.choice([None, 0.0442135, 0.177]), pick.choice([1, -1])
            result = self.step("look up", lambda: kinmul.kinship(*(file, stored)[::turn], least, **options))
            pairs = truth.pairs_of(*(few, calls)[::turn], False, least)
            self.holds("a lookup's pairs are exact", lambda: has_records(result, truth.PAIR_FIELDS, pairs))
        self.met["jobs"] += 1
        self.met["on the panel itself"] += stored.id in [each["id"] for each in result.provenance["inputs"]]


class Genomes(Script):
    promise = 68

    def play(self):
        calls = self.calls(
            self.random.randint(9, 20), self.random.randint(2**21, 2**22 - 1), self.chance(0.5)
        )
        stored = self.step("upload", lambda: self.client.upload(calls, missing="pairwise"))
        self.holds("a table of long rows is exact", lambda: self.multiplies_to(self.client, stored.id, calls))
        for least in None, 0.177:
            named = {"p": 2, "q": 2, "workers": 6}
            code = self.random.choice(
                [{}, named, named | {"basis": "lagrange"}, named | {"basis": "monomial"}]
            )
            job = self.submit(stored.id, reducer="kinship", minimum=least, **code)
            result, pairs = (
                self.step("wait", partial(job.result, 75)),
                truth.pairs_of(calls, calls, True, least),
            )
            self.holds("pairs of long rows are exact", partial(has_records, result, truth.PAIR_FIELDS, pairs))
            self.met["split"] += bool(result.provenance["plan"].get("splits_markers"))
            self.delete(job)
        self.delete(stored)
        self.world.stop.wait(10)
