"""Somebody who hands genotypes, lists and options to kinmul, each time in a form that is drawn at random."""

import os
import secrets
import subprocess
from dataclasses import replace
from itertools import count
from typing import NamedTuple

import numpy as np
import pandas as pd
import xarray

import kinmul
from tests.cluster import KINMUL
from tests.genotypes.writers import SUFFIXES, counting_other_alleles, write
from tests.roads.truth import is_snp

OF_CALLERS = (".vcf", ".vcf.gz", ".bcf", ".vcz")
_OTHER_STRAND = str.maketrans("ACGT", "TGCA")


class Given(NamedTuple):
    """A cohort as an analysis gets it, and the files or arrays that it came from."""

    cohort: object
    parts: list


class Traveller:
    def __init__(self, seed, cluster, client, folder):
        self.random, self.client, self._env = np.random.default_rng(seed), client, os.environ | cluster.env
        self._folder, self._numbers, self.story = folder, count(), []
        self.in_python = self.picks("Python", "Python", "command line") == "Python"

    def picks(self, *choices):
        self.story.append(choice := choices[self.random.integers(len(choices))])
        return choice

    def does(self, what, chance=0.5):
        self.story += [what] * (is_done := self.random.random() < chance)
        return is_done

    def some(self, things, share):
        """In a random order."""
        return self.random.permutation(things)[: round(share * len(things))].tolist()

    def path(self, ending=""):
        return self._folder / f"file{next(self._numbers)}{ending}"

    def text_file(self, lines):
        (path := self.path(".txt")).write_text("".join(f"{line}\n" for line in lines))
        return path

    def genotypes(self, data, formats=None, *, by_chromosome=False):
        arrays = ("frame", "DataArray") * self.in_python
        form = self.picks(*formats or (*SUFFIXES, *arrays))
        names, chromosomes, positions, counted, other = map(list, zip(*data.markers, strict=True))
        labels = {"snp": names, "chrom": chromosomes, "pos": positions, "COUNTED": counted, "ALT": other}
        if form in arrays:
            calls = np.where(data.calls == 3, np.nan, data.calls)
            if form == "frame":
                return pd.DataFrame(calls, data.samples, pd.MultiIndex.from_frame(pd.DataFrame(labels)))
            coords = {name: ("variants", each) for name, each in labels.items()}
            coords["sample_id"] = "samples", data.samples
            return xarray.DataArray(calls.T, coords, ("variants", "samples"))
        if not (by_chromosome and self.does("a file for each chromosome", 0.25)):
            return str(write(data, self.path(form)))
        (folder := self.path()).mkdir()
        for name in set(chromosomes):
            write(data.take(columns=np.equal(chromosomes, name)), folder / f"chr{name}{form}")
        return str(folder / f"chr*{form}")

    def respelt(self, data):
        """Its markers in another order, some SNPs swapped or on the other strand. Also the swapped names."""
        data = data.take(columns=self.random.permutation(len(data.markers)))
        swapped, flipped = is_snp(data) & (self.random.random((2, len(data.markers))) < 0.2)
        markers = []
        for marker, swaps, flips in zip(data.markers, swapped, flipped, strict=True):
            alleles = [each.translate(_OTHER_STRAND) if flips else each for each in marker[3:]]
            markers.append(marker._replace(counted=alleles[int(swaps)], other=alleles[1 - swaps]))
        names = [markers[at].name for at in np.flatnonzero(swapped)]
        return replace(counting_other_alleles(data, names), markers=markers), names

    def samples(self, iids, *, with_fids=True):
        """The writers give a sample the FID of its IID after an f, where the format has any."""
        others = ("list", "Series", "array", "DataArray of IDs") * self.in_python
        form = self.picks("IID", *("FID IID", "#FID IID") * with_fids, "#IID", *others)
        if form in others:
            return dict(zip(others, (list, pd.Series, np.array, xarray.DataArray), strict=True))[form](iids)
        lines = [f"f{iid}\t{iid}" if "FID" in form else iid for iid in iids]
        return self.text_file([form] * form.startswith("#") + lines)

    def by_marker(self, markers, values):
        """A file for --weights or --partition, in any order, and with a marker that nobody has."""
        lines = [f"{marker.name} {value}" for marker, value in zip(markers, values, strict=True)]
        return self.text_file(self.some([*lines, f"another {values[0]}"], 1))

    def afreq(self, markers, frequencies):
        """Half of its lines have the counted allele as REF."""
        lines = [
            f"{m.name} {m.other} {m.counted} {p}"
            if self.random.random() < 0.5
            else f"{m.name} {m.counted} {m.other} {1 - p}"
            for m, p in zip(markers, frequencies, strict=True)
        ]
        return self.text_file(["#ID REF ALT ALT_FREQS", *self.some(lines, 1)])

    def training(self, data, trains):
        form = self.picks("IDs", *("flags", "Series of flags") * self.in_python)
        if form == "IDs":
            return self.samples(self.some(np.array(data.samples)[trains], 1))
        return trains if form == "flags" else pd.Series(trains, data.samples)[self.some(data.samples, 1)]

    def components(self, data, scores):
        others = ("bare components", "IDs as a column", "IDs as the index", "IDs as a coordinate")
        form = self.picks("file of components", *others * self.in_python)
        table = pd.DataFrame({"IID": data.samples, "PC1": scores}).iloc[self.random.permutation(len(scores))]
        if form == "file of components":
            return self.text_file(["#FID IID PC1", *(f"f{iid} {iid} {pc}" for iid, pc in table.to_numpy())])
        if form == "IDs as a coordinate":
            ids = {"sample_id": ("samples", list(table["IID"]))}
            return xarray.DataArray(table[["PC1"]].to_numpy(), ids, ("samples", "components"))
        if data.samples[0].isdecimal():
            table = table.astype({"IID": int})  # as `read_csv` gives them
        forms = scores[:, None], table.reset_index(drop=True), table.set_index("IID")
        return forms[others.index(form)]

    def filters(self, sides, choices):
        """Some of these options, with values as `truth.filtered` takes them. No count lies on a threshold."""
        people = list(dict.fromkeys(iid for data in sides for iid in data.samples))
        first = [data.samples[0] for data in sides]  # they stay, so that no cohort is left empty
        others, names = [iid for iid in people if iid not in first], [m.name for m in sides[0].markers]
        values = {
            "keep": list(dict.fromkeys(self.some(others, 0.85) + first)),
            "remove": self.some(others, 0.1),
            "extract": self.some(names, 0.8),
            "exclude": self.some(names, 0.1),
            "chr": "1,3,X",
            "mind": 0.05011,
            "geno": 0.10011,
            "hwe": 0.01011,
            "maf": 0.05011,
        }
        return {option: values[option] for option in choices if values[option] and self.does(option, 0.3)}

    def options(self, filters, *, with_fids=True):
        """A line with a FID is ambiguous if two cohorts have that IID, and one has no families."""
        options = dict(filters)
        for option, value in filters.items():
            if option in ("keep", "remove"):
                options[option] = self.samples(value, with_fids=with_fids)
            elif option in ("extract", "exclude") and not (self.in_python and self.does("list of names")):
                options[option] = self.text_file(value)
        return options

    def command(self, *words, **options):
        for option, value in options.items():
            words += (f"--{option.replace('_', '-')}", *[value] * (value is not True))
        done = subprocess.run([*KINMUL, *map(str, words)], env=self._env, capture_output=True, text=True)
        if done.returncode:
            raise kinmul.Refused("bad-input", done.stderr)
        return done.stdout.strip()

    def upload(self, source, **options):
        if self.in_python:
            return Given(self.client.upload(source, **options).id, [source])
        return Given(self.command("upload", source, **options), [source])

    def append(self, given, batch, **options):
        """Somebody who is not sure that it has happened may do it again."""
        cohort = given.cohort
        for _ in range(1 + self.does("repeated append", 0.2)):
            if self.in_python:
                cohort = self.client.append(cohort, batch, **options).id
            else:
                cohort = self.command("cohorts", "append", cohort, batch, **options)
        return Given(cohort, [*given.parts, batch])

    def merge(self, a, b, **options):
        name = f"both-{secrets.token_hex(4)}"
        if self.in_python:
            self.client.merge(a.cohort, b.cohort, name, **options)
        else:
            self.command("cohorts", "merge", a.cohort, b.cohort, name=name, **options)
        return Given(name, a.parts + b.parts)

    def view(self, given, **options):
        if self.in_python:
            return given._replace(cohort=self.client.cohort(given.cohort).filter(**options).id)
        return given._replace(cohort=self.command("cohorts", "filter", given.cohort, **options))

    def run(self, analysis, ending, inputs, **options):
        """Returns where the result was saved."""
        out, cohorts = self.path(ending), [given.cohort for given in inputs]
        if self.in_python:
            getattr(kinmul, analysis)(*cohorts, client=self.client, **options).save(out)
        else:
            self.command(analysis, *cohorts, out=out, **options)
        return out

    def unrelated(self, given, **options):
        return kinmul.kinship(given.cohort, min=0.177, client=self.client, **options).unrelated()
