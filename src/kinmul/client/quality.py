"""`kinmul.qc` and its result. For files it needs no service, and imports nothing that talks to one."""

import json
import os
import warnings
from collections.abc import Callable
from dataclasses import replace
from itertools import takewhile
from pathlib import Path
from typing import TYPE_CHECKING, Unpack

import numpy as np

from kinmul.analyses.quality import Findings, examine
from kinmul.builds import this_build
from kinmul.client.export.destinations import check_text, together
from kinmul.data import report_lines
from kinmul.data.cohorts import files
from kinmul.data.cohorts.name_lists import mostly_not_found
from kinmul.data.cohorts.reading import Missing, Reading, ReadingOptions, with_options
from kinmul.data.cohorts.source import Source, describe
from kinmul.data.cohorts.sources import read_source
from kinmul.errors import Refused

if TYPE_CHECKING:
    import pandas

    from kinmul.client.cohorts.inputs import Input
    from kinmul.client.connection import Client

ENDINGS = ("smiss", "vmiss", "het", "het.outliers", "afreq", "hardy", "hardy.x", "qc.json")
_NAMED = 10  # samples in a sentence
_OFTEN_MISSING = 0.05


class Quality:
    """A cohort's quality reports. Each is a DataFrame with the columns of its file, and needs pandas."""

    def __init__(self, findings: Findings, sources: tuple[str, ...]) -> None:
        self._findings, self._sources = findings, sources

    def __repr__(self) -> str:
        last = self._findings.steps[-1]
        return f"<kinmul.Quality: {last.samples:,} samples x {last.markers:,} markers>"

    @property
    def smiss(self) -> "pandas.DataFrame":
        """Each sample's missing calls."""
        return self._frame("smiss")

    @property
    def vmiss(self) -> "pandas.DataFrame":
        """Each marker's missing calls."""
        return self._frame("vmiss")

    @property
    def het(self) -> "pandas.DataFrame":
        """Each sample's observed and expected homozygous calls on the autosomes, and its inbreeding F."""
        return self._frame("het")

    @property
    def het_outliers(self) -> "pandas.DataFrame":
        """The samples that are more heterozygous than ancestry explains, as contaminated ones are.

        It has the columns of `het`, counted at the markers that say least about ancestry.
        """
        return self._frame("het.outliers")

    @property
    def afreq(self) -> "pandas.DataFrame":
        """Each marker's allele frequency among the founders."""
        return self._frame("afreq")

    @property
    def hardy(self) -> "pandas.DataFrame":
        """Each autosomal marker's exact test of Hardy-Weinberg equilibrium among the founders."""
        return self._frame("hardy")

    @property
    def hardy_x(self) -> "pandas.DataFrame | None":
        """The same for X, if the cohort has markers on it and gives sexes."""
        return self._frame("hardy.x") if "hardy.x" in self._findings.reports else None

    @property
    def provenance(self) -> dict[str, object]:
        """What was read, and what each option left of it."""
        steps = [step._asdict() for step in self._findings.steps]
        read = {"sources": list(self._sources), "steps": steps}
        return {"inputs": [read], "notes": self._findings.notes, "versions": {"computed": this_build()}}

    def summary(self) -> str:
        """A few sentences on what the filters left, and on the samples and markers that stand out."""
        found, last = self._findings.reports, self._findings.steps[-1]
        own = takewhile(lambda step: step.step != "stored", reversed(self._findings.steps))
        dropped = {what: count for step in reversed(list(own)) for what, count in step.counts.items()}
        lines = [f"{last.samples:,} samples and {last.markers:,} markers"]
        lines[0] += f" are left ({describe(dropped)})." if dropped else "."
        for what, report, option in (("Samples", "smiss", "mind"), ("Markers", "vmiss", "geno")):
            if count := int((np.asarray(found[report]["F_MISS"]) > _OFTEN_MISSING).sum()):
                lines.append(
                    f"{what} that lack over {_OFTEN_MISSING:.0%} of their calls: {count:,}. See --{option}."
                )
        outliers = found.get("het.outliers", {"IID": [], "F": []})
        if count := len(outliers["IID"]):
            worst = zip(outliers["IID"][:_NAMED], outliers["F"], strict=False)
            named = ", ".join(f"{iid} (F {f:.2f})" for iid, f in worst) + ", …" * (count > _NAMED)
            lines.append(
                f"Samples that are more heterozygous than the cohort's ancestries explain ({count:,}): "
                f"{named}. They are probably contaminated, unless they are hybrids of inbred lines or of "
                "populations that the cohort lacks. --remove takes the .het.outliers file, which lists them."
            )
        return "\n".join(lines)

    def save(self, prefix: str | os.PathLike[str]) -> list[Path]:
        """Writes the reports as plink2 does, and the provenance to PREFIX.qc.json. Returns the files.

        Args:
            prefix: What the files' names begin with.
        """
        paths = files_of(Path(prefix))
        written = {ending: path for ending, path in paths.items() if ending in self._findings.reports}

        def remove_stale() -> None:
            for ending in paths.keys() - {*written, "qc.json"}:
                paths[ending].unlink(missing_ok=True)

        with together(*written.values(), paths["qc.json"], finish=remove_stale) as (*drafts, notes):
            for ending, draft in zip(written, drafts, strict=True):
                with draft.open("wb") as file:
                    file.writelines(report_lines.text(self._findings.reports[ending]))
            notes.write_text(json.dumps({"provenance": self.provenance}, indent=1))
        return [*written.values(), paths["qc.json"]]

    def _frame(self, ending: str) -> "pandas.DataFrame":
        import pandas

        if ending not in self._findings.reports:
            raise Refused("bad-input", f"the cohort is declared haploid, so it has no {ending} report")
        return pandas.DataFrame(self._findings.reports[ending])


def files_of(prefix: Path) -> dict[str, Path]:
    """The files that may be written, by their endings. Refuses a prefix at which they cannot be."""
    if prefix.name in ("", ".."):
        raise Refused("bad-input", f"{prefix} is a folder; give what the files' names begin with")
    paths = {ending: prefix.with_name(f"{prefix.name}.{ending}") for ending in ENDINGS}
    for path in paths.values():
        check_text(path)
    return paths


@with_options
def qc(
    a: "Input",
    client: "Client | None" = None,
    *,
    missing: Missing | None = None,
    autosomes: bool = False,
    all_chromosomes: bool = False,
    **options: Unpack[ReadingOptions],
) -> Quality:
    """Missing calls, heterozygosity, allele frequencies and Hardy-Weinberg tests, as plink2 reports them.

    Files and arrays need no service. Missing calls are accepted whatever `missing` says.

    Args:
        a: Samples by markers: a path, a pattern or a list of paths, an array, a DataFrame or DataArray,
            or a stored cohort, its ID or its name.
        client: For a stored cohort. By default `kinmul.connect()`.
        all_chromosomes: Takes every chromosome for an autosome.
    """
    reading = Reading(autosomes=autosomes, **options)
    return check_quality(a, client, reading, all_chromosomes, lambda note: warnings.warn(note, stacklevel=5))


def check_quality(
    a: "Input", client: "Client | None", reading: Reading, all_chromosomes: bool, note: Callable[[str], None]
) -> Quality:
    # --absent ref changes calls, which is done to rows.
    by_labels = replace(reading.by_calls(), missing="pairwise", only_counted=reading.absent is None)
    source = _open(a, client, by_labels)
    findings = examine(source, reading, all_chromosomes=all_chromosomes)
    for each in (*mostly_not_found([source], reading), *findings.notes):
        note(each)
    return Quality(findings, source.files)


def _open(a: "Input", client: "Client | None", reading: Reading) -> Source:
    word = a[0] if isinstance(a, list | tuple) and len(a) == 1 else a
    if isinstance(word, str):
        # A bare prefix may name a stored cohort too, and is then refused as in other commands.
        is_local = "/" in word or os.path.exists(word) or not (client or os.environ.get("KINMUL_URL"))
        if is_local and files.is_path(word):
            return read_source(word, reading)
        if is_local and not (client or os.environ.get("KINMUL_URL")):
            raise Refused(
                "not-found", f"{word!r} is no file, and KINMUL_URL names no service that could store it"
            )
    elif isinstance(word, os.PathLike | list | tuple):
        return read_source(word, reading)
    from kinmul.client.cohorts.inputs import read_inputs, resolve
    from kinmul.client.connection import connect

    return read_inputs(
        resolve((client or connect())._service, word) if isinstance(word, str) else a, None, reading
    )[0]
