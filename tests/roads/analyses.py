"""Runs each analysis, and holds the files that it saves against the truth."""

import json
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pandas as pd
from numpy.testing import assert_allclose, assert_array_equal

from tests.matrices import by_formula
from tests.pc_relate import plain
from tests.roads import truth
from tests.roads.traveller import Traveller


@dataclass
class Analyses:
    """Each method returns the file that `verify` takes, if there is one."""

    who: Traveller
    inputs: list
    options: dict
    sides: list  # the true genotypes of the inputs
    filters: dict  # all that apply to those, whether as options or through a view
    counts_all_markers: bool = True

    def _true(self, *, autosomes=True):
        return truth.filtered(self.sides, self.filters, autosomes=autosomes)

    def _run(self, analysis, ending="", **options):
        return self.who.run(analysis, ending, self.inputs, **self.options | options)

    def multiply(self):
        out, sides = self._run("multiply", ".npy"), self._true(autosomes=False)
        assert_array_equal(np.load(out), truth.products(sides[0].calls % 3, sides[-1].calls % 3))
        described = json.loads(Path(f"{out}.json").read_text())
        assert [described["row_samples"], described["column_samples"]] == [
            sides[0].samples,
            sides[-1].samples,
        ]
        return out

    def kinship(self):
        sides, least = self._true(), {"min": 0.04421} if self.who.does("only relatives") else {}
        least |= {"screen": "sampled"} if least and self.who.does("sampled screen") else {}
        out, expected = self._run("kinship", ".kin0", **least), truth.king(sides[0].calls, sides[-1].calls)
        listed = expected["KINSHIP"] >= least.get("min", -np.inf)
        pairs, places = _pairs(out, sides, listed)
        for column in expected.keys() - (set() if self.counts_all_markers else {"NSNP"}):
            assert_allclose(pairs[column].astype(float), expected[column][places], 1e-5, 1e-6, err_msg=column)
        return out

    def _matrix_options(self, sides):
        """Some of the options that change a matrix, and the true matrix over any of the markers."""
        who, markers, method = self.who, sides[0].markers, self.who.picks("gcta", "plink2", "vanraden")
        options, frequencies, weights = {"method": method}, None, np.ones(len(markers))
        if who.does("mean for missing calls", 0.3):
            options["missing"] = "mean"
        if who.does("weights", 0.3):
            weights = who.random.exponential(size=len(markers)) * (who.random.random(len(markers)) < 0.9)
            options["weights"] = who.by_marker(markers, weights)
        if who.does("given frequencies", 0.3):
            frequencies = who.random.uniform(0.01, 0.99, len(markers))
            options["read_freq"] = who.afreq(markers, frequencies)

        def true(among=True):
            given = {"frequencies": frequencies, "weights": weights * among, "mean": "missing" in options}
            return by_formula(sides[0].calls, sides[1].calls if sides[1:] else None, method, **given)[0]

        return options, true

    def grm_between(self):
        options, true = self._matrix_options(self._true())
        assert_allclose(np.load(out := self._run("grm", ".npy", **options)), true(), rtol=0, atol=1e-7)
        return out

    def grm_of_groups(self):
        [data], way = self._true(), self.who.picks("by_chr", "loco", "partition")
        (options, true), groups = self._matrix_options([data]), [marker.chromosome for marker in data.markers]
        if way == "partition":
            groups = self.who.random.choice(["coding", "other"], len(groups))
        options[way] = self.who.by_marker(data.markers, groups) if way == "partition" else True
        out = self._run("grm", **options)
        for group in np.unique(groups):
            path = f"{out}.{'chr' * (way == 'by_chr')}{'not' * (way == 'loco')}{group}.grm.bin"
            lower = true(np.equal(groups, group) != (way == "loco"))[np.tril_indices(len(data.samples))]
            assert_allclose(np.fromfile(path, "<f4"), lower, atol=1e-6)
        return path

    def grm(self):
        [data] = self._true()
        options, true = self._matrix_options([data])
        sparse = {"sparse": 0.1} if self.who.does("sparse") else {}
        out, expected = self._run("grm", **options, **sparse), true()
        assert Path(f"{out}.grm.id").read_text().split()[1::2] == data.samples
        if not sparse:
            lower = expected[np.tril_indices(len(expected))]
            assert_allclose(np.fromfile(f"{out}.grm.bin", "<f4"), lower, atol=1e-6)
            return f"{out}.grm.bin"
        (rows, columns, values), found = np.loadtxt(f"{out}.grm.sp").T, np.zeros_like(expected)
        found[rows.astype(int), columns.astype(int)] = values
        assert_allclose(found, expected * np.tril((expected >= 0.1) | np.eye(len(found), dtype=bool)), 1e-5)
        return f"{out}.grm.sp"

    def pca(self):
        [data] = self._true()
        trains, train = self._training(data) if self.who.does("some train") else (slice(None), {})
        out, (vector, project) = self._run("pca", pcs=1, **train), truth.first_component(data.calls[trains])
        expected = project(data.calls)
        expected[trains] = vector
        return assert_component(out, data, expected)

    def pc_relate(self):
        [data] = self._true()
        trains, train = self._training(data)
        scores = truth.first_component(data.calls[trains])[1](data.calls)
        pcs = self.who.components(data, scores)
        out = self._run("kinship", ".kin0", method="pc-relate", pcs=pcs, **train)
        expected = plain.kinships(data.calls, scores, trains)
        pairs, places = _pairs(out, [data], np.ones(expected.shape, bool))
        # Rounding may put an expected count on the other side of its limit, and then a pair's marker goes.
        errors = np.abs(pairs["KINSHIP"] - expected[places])
        assert errors.median() < plain.BOUND and errors.max() < 0.005, f"kinships are off by {errors.max()}"
        return out

    def qc(self):
        out, [data] = self._run("qc"), self._true()
        report, varies = _table(f"{out}.het"), truth.frequencies(data.calls) % 1 > 0
        assert list(report["IID"]) == data.samples
        assert_array_equal(report["OBS_CT"], (data.calls[:, varies] < 3).sum(axis=1))
        assert_array_equal(report["O(HOM)"], (data.calls[:, varies] % 2 == 0).sum(axis=1))

    def _training(self, data):
        """Who trains, and the option that says so."""
        if not self.who.does("an unrelated set trains", 0.3):
            trains = self.who.random.random(len(data.samples)) < 0.8
            return trains, {"train": self.who.training(data, trains)}
        if self.who.in_python:
            rows = self.who.unrelated(self.inputs[0], **self.options)
            return np.isin(range(len(data.samples)), rows), {"train": rows}
        self._run("kinship", ".kin0", min=0.177, unrelated=(path := self.who.path(".txt")))
        return np.isin(data.samples, path.read_text().split()[1::2]), {"train": path}


def assert_component(prefix, data, expected):
    table = _table(path := f"{prefix}.eigenvec")
    assert list(table["IID"]) == data.samples
    assert_allclose(table["PC1"], expected, atol=1e-4)
    return path


def _table(path):
    table = pd.read_csv(path, sep="\t", dtype=dict.fromkeys(["#IID", "IID", "#IID1", "IID1", "IID2"], str))
    return table.rename(columns=lambda heading: heading.lstrip("#"))


def _pairs(path, sides, listed):
    """The lines of a .kin0 file and their places in a matrix, which must be those that are `listed`."""
    pairs = _table(path)
    rows, columns = (pd.Index(sides[-at].samples).get_indexer(pairs[f"IID{at + 1}"]) for at in (0, 1))
    wanted = np.argwhere(listed if sides[1:] else np.triu(listed, 1)).tolist()
    found = sorted(np.column_stack([rows, columns]).tolist())
    assert found == wanted, f"it lists {len(found)} pairs, which are not the {len(wanted)} true ones"
    return pairs, (rows, columns)
