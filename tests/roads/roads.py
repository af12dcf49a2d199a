"""The roads by which the true genotypes reach an analysis. A seed decides every turn."""

from contextlib import suppress
from dataclasses import replace
from functools import cache
from pathlib import Path

import numpy as np
import pandas as pd
import pytest

import kinmul
from kinmul.data.cohorts.reading import LISTS
from tests.genotypes.writers import SUFFIXES, as_plink_1, counting_other_alleles, variant_sites, write
from tests.roads import truth
from tests.roads.analyses import Analyses, assert_component
from tests.roads.traveller import OF_CALLERS, Given

BY_LABELS = ("keep", "remove", "extract", "exclude", "chr")
PAIRWISE = {"missing": "pairwise"}
TYPED = {"absent": "missing"}


def verify(saved, *inputs, batches=(), onto=None, **options):
    """Once with the options, and once by the provenance, which lacks only the lists from Python."""
    kinmul.verify(saved, *inputs, batches=batches, onto=onto, **options)
    lists = {name: options[name] for name in options.keys() & LISTS if not isinstance(options[name], Path)}
    kinmul.verify(saved, *inputs, batches=batches, onto=onto, **lists)


def one_cohort(who):
    data = _people(who)
    data = data.take(who.some(range(truth.PEOPLE), who.random.uniform(0.6, 1)))
    reading, formats, written = {}, None, data
    kind = who.picks("all calls", "failed calls", "failed calls", "merged genomes")
    if kind == "failed calls":
        data = written = truth.with_failed_calls(data, who.random)
        reading = PAIRWISE
    elif kind == "merged genomes":
        stated = who.random.random(data.calls.shape) < 0.03 * who.does("rejected candidates")
        written = replace(data, calls=np.where((data.calls > 0) | stated, data.calls, 3))
        reading, formats = {"absent": "merged"}, OF_CALLERS
    filters = who.filters([data], (*BY_LABELS, "mind", "geno", "hwe", "maf"))
    options = later = who.options(filters)
    way, aligning = who.picks("files", "stored", "appended"), {}
    if way == "appended":
        given, aligning = _grown(who, written, formats or SUFFIXES, reading)
    else:
        source = who.genotypes(written, formats, by_chromosome=True)
        given = who.upload(source, **reading) if way == "stored" else Given(source, [source])
    first = {option: options[option] for option in BY_LABELS if option in options}
    if way != "files" and first and who.does("view"):
        given = who.view(given, **first)
        later = {option: value for option, value in options.items() if option not in first}
    analysis = who.picks("multiply", "kinship", "grm", "grm_of_groups", "pca", "pc_relate", "qc")
    saved = getattr(Analyses(who, [given], reading | later, [data], filters), analysis)()
    if saved:
        verify(saved, given.parts[0], batches=given.parts[1:], **reading | options | aligning)


def numbered_in_python(who):
    """There, IDs and row numbers are most easily confused."""
    data, who.in_python = truth.numbered(truth.everybody()), True
    given = _perhaps_stored(who, who.genotypes(data), {})
    for analysis in Analyses.pca, Analyses.pc_relate:
        verify(analysis(Analyses(who, [given], {}, [data], {})), given.parts[0])


def centred(who):
    """A breeder's frames have -1, 0 and 1 for genotypes, and NaN for failed calls."""
    data, who.in_python = truth.with_failed_calls(_people(who), who.random), True
    first, batch = (who.genotypes(data.take(rows), ["frame"]) - 1 for rows in (slice(100), slice(100, None)))
    reading = PAIRWISE | {"minus_one": "genotype"}
    stored = who.upload(first, **reading)
    with pytest.raises(kinmul.Refused, match="--minus-one genotype"):
        who.append(stored, batch, **PAIRWISE)
    grown = Analyses(who, [who.append(stored, batch, **reading)], PAIRWISE, [data], {})
    verify(getattr(grown, who.picks("grm", "pca"))(), first, batches=[batch], **reading)
    sides = [data.take(slice(100)), data.take(slice(100, None))]
    saved = Analyses(who, [stored, Given(batch, [batch])], reading, sides, {}).kinship()
    verify(saved, first, batch, **reading)


def contaminated(who):
    """Samples are removed by their lines of a report, such as those of .het.outliers."""
    data, rows = _people(who).take(columns=slice(200)), who.some(range(truth.PEOPLE), 0.03)
    given = _perhaps_stored(who, who.genotypes(data, SUFFIXES), {})
    lines = who.run("qc", "", [given]).with_suffix(".het").read_text().splitlines()[1:]
    options, filters = (
        {"remove": who.text_file(lines[row] for row in rows)},
        {"remove": data.take(rows).samples},
    )
    verify(Analyses(who, [given], options, [data], filters).grm(), given.parts[0], **options)


def two_cohorts(who):
    """A few people, who may also be in a panel, against that panel."""
    data = _people(who)
    panel, few = data.take(slice(30, None)), data.take(who.some(range(60), who.picks(1, 1, 3, 12, 30) / 60))
    if who.does("the panel is an array's"):
        columns = who.random.random(truth.SITES) < 0.8
        panel = panel.take(columns=columns)
    source, names, swapped, reading = _dressed(who, few)
    filters = who.filters([panel, few], (*BY_LABELS, "maf"))
    inputs = [_perhaps_stored(who, who.genotypes(panel, SUFFIXES), {}), _perhaps_stored(who, source, reading)]
    sides = [_at(side, names & {marker.name for marker in panel.markers}) for side in (panel, few)]
    words = ["missing", reading["absent"]]
    if who.does("the few come first"):
        inputs, sides = inputs[::-1], [counting_other_alleles(side, swapped) for side in sides[::-1]]
        words.reverse()
    options = who.options(filters, with_fids=False) | {"align": True, "absent": ",".join(words)}
    saved = getattr(
        Analyses(who, inputs, options, sides, filters), who.picks("multiply", "kinship", "grm_between")
    )()
    verify(saved, *(given.parts[0] for given in inputs), **options)


def two_people(who):
    """Each has a file of her own, of the same kind."""
    data = _people(who)
    sides = [data.take([row]) for row in who.some(range(10), 0.2)]
    kind = who.picks("PLINK 1", "variant sites", "rejected candidates")
    dressed = [_dressed(who, side, kind) for side in sides]
    inputs = [_perhaps_stored(who, source, reading) for source, _, _, reading in dressed]
    _, names, _, reading = dressed[0]
    # Nothing shows whether a site at which both have the same one allele is a marker.
    sides, options = (
        [_at(side, names) for side in sides],
        {"align": True, "absent": ",".join([reading["absent"]] * 2)},
    )
    saved = Analyses(who, inputs, options, sides, {}, counts_all_markers=False).kinship()
    verify(saved, *(given.parts[0] for given in inputs), align=True)  # by its provenance's words


def joining(who):
    """A few people's own file is appended to a panel."""
    data = _people(who)
    panel, few = data.take(slice(60, None)), data.take(who.some(range(60), who.picks(1, 3, 12, 30) / 60))
    source, names, _, reading = _dressed(who, few)
    reading = reading | PAIRWISE | {"align": True}
    given = who.append(who.upload(who.genotypes(panel, SUFFIXES)), source, **reading)
    added = np.where([marker.name in names for marker in data.markers], few.calls, 3)
    grown = replace(data, calls=np.vstack([panel.calls, added]), samples=panel.samples + few.samples)
    filters = who.filters([grown], (*BY_LABELS, "geno", "maf"))
    options = who.options(filters) | PAIRWISE
    saved = getattr(Analyses(who, [given], options, [grown], filters), who.picks("kinship", "grm"))()
    verify(saved, given.parts[0], batches=[source], **reading | options)


def merging(who):
    """Two cohorts become one, which may then grow, and is filtered and analysed."""
    data = _people(who)
    first, second, batch = (data.take(rows) for rows in (slice(70), slice(70, 140), slice(140, None)))
    source, names, _, reading = _dressed(who, second, who.picks("typed", "respelt"))
    inputs = [_perhaps_stored(who, who.genotypes(first, SUFFIXES), {}), _perhaps_stored(who, source, reading)]
    early = who.filters([first, second], ("exclude", "chr", "maf"))
    options = who.options(early)
    given = who.merge(*inputs, align=True, absent="missing", **options)
    sides = truth.filtered([_at(first, names), _at(second, names)], early, autosomes=False)
    if who.does("appended"):
        given = who.append(given, who.genotypes(batch, SUFFIXES), align=True, absent="missing")
        sides.append(_at(batch, {marker.name for marker in sides[0].markers}))
    samples = [iid for side in sides for iid in side.samples]
    both = replace(sides[0], calls=np.vstack([side.calls for side in sides]), samples=samples)
    late = who.filters([both], ("remove", "hwe"))
    later = who.options(late, with_fids=False)
    analysis = who.picks("multiply", "kinship", "grm", "pca", "pc_relate")
    saved = getattr(Analyses(who, [given], later, [both], late), analysis)()
    verify(saved, *given.parts[:2], batches=given.parts[2:], **options | later)


def projection(who):
    data = _people(who)
    panel, few = data.take(slice(30, None)), data.take(slice(who.picks(1, 3, 12, 30)))
    [training] = truth.filtered([panel], {"maf": 0.02011}, autosomes=True)
    onto = who.run("pca", "", [_perhaps_stored(who, who.genotypes(panel, SUFFIXES), {})], pcs=1, maf=0.02011)
    source, names, _, reading = _dressed(who, few)
    out = who.run("project", "", [_perhaps_stored(who, source, reading)], onto=onto, align=True, **reading)
    shared = _at(few, names & {marker.name for marker in training.markers})
    project = truth.first_component(training.calls)[1]
    saved = assert_component(out, few, project(shared.calls, [m.name in names for m in training.markers]))
    verify(saved, source, onto=onto, align=True, **reading)


def lookup(who):
    panel, given = _large_panel(who.client, who.path().parent.parent)
    few = panel.take(who.random.permutation(len(panel.samples))[: who.picks(1, 3, 12)])
    source, names, _, reading = _dressed(who, few)
    filters = who.filters([panel, few], ("extract", "exclude", "chr"))
    options = who.options(filters) | {"align": True}
    order = -1 if who.does("the few come first") else 1
    inputs, sides = [given, _perhaps_stored(who, source, reading)], [_at(panel, names), _at(few, names)]
    options |= reading if inputs[1].cohort is source else {}  # a stored cohort has its word already
    saved = Analyses(who, inputs[::order], options, sides[::order], filters).kinship()
    assert who.client.cohort(given.cohort).info.digest in saved.with_suffix(".kin0.json").read_text()


def doubtful(who):
    """The input does not say what it means. So it may be refused, but it must not be misread."""
    data = _people(who)
    panel, few = data.take(slice(20, None)), data.take(slice(who.picks(1, 12, 30)))
    kind = who.picks("variant sites without --absent", "a frame that counts the other allele")
    who.in_python = True
    if kind == "variant sites without --absent":
        source = who.genotypes(variant_sites(few), OF_CALLERS)
    else:
        source = pd.DataFrame(2 - few.calls, few.samples, [marker.name for marker in few.markers])
    inputs = [_perhaps_stored(who, who.genotypes(panel, SUFFIXES), {}), Given(source, [source])]
    with suppress(kinmul.Refused):
        Analyses(who, inputs, {"align": True}, [panel, few], {}).kinship()


ROADS = [
    *[one_cohort] * 6,
    centred,
    numbered_in_python,
    contaminated,
    *[two_cohorts] * 4,
    two_people,
    joining,
    joining,
    projection,
    projection,
]
ROADS += [lookup, doubtful]


def _people(who):
    return truth.numbered(truth.everybody()) if who.does("numbered samples") else truth.everybody()


@cache
def _large_panel(client, folder):
    """Just large enough for a lookup."""
    panel = truth.everybody(4200, 33_000)
    path = write(panel, folder / "large-panel.bed")
    return panel, Given(client.upload(path).id, [path])


def _perhaps_stored(who, source, reading):
    return who.upload(source, **reading) if who.does("stored") else Given(source, [source])


def _grown(who, data, formats, reading):
    """Uploads it in batches. Also returns the option with which those were aligned, if they had to be."""
    first, *batches = (data.take(rows) for rows in np.array_split(range(len(data.samples)), who.picks(2, 3)))
    aligning = {"align": True} if "absent" not in reading and who.does("respelt batches") else {}
    given = who.upload(who.genotypes(first, formats), **reading)
    for batch in batches:
        source = who.genotypes(who.respelt(batch)[0] if aligning else batch, formats)
        given = who.append(given, source, **reading | aligning)
    return given, aligning


def _dressed(who, data, kind=None):
    """A file as some program would write it, the markers that it gives, those swapped, and its options."""
    is_small = len(data.samples) < 20
    kind = kind or who.picks(
        "typed", "respelt", "variant sites", *("rejected candidates", "PLINK 1") * is_small
    )
    names, swapped = {marker.name for marker in data.markers}, []
    if kind in ("variant sites", "rejected candidates"):
        listed = data.calls.any(axis=0)
        listed[::11] = (who.random.random(len(listed[::11])) < 0.6) & (kind == "rejected candidates")
        return who.genotypes(data.take(columns=listed), OF_CALLERS), names, swapped, {"absent": "ref"}
    if kind == "PLINK 1":
        written, swapped = as_plink_1(data)
        snps = {marker.name for marker in data.take(columns=truth.is_snp(data)).markers}
        return who.genotypes(written, [".bed"]), snps, swapped, TYPED
    data = data.take(columns=who.random.random(len(names)) < 0.85)
    if kind == "respelt":
        data, swapped = who.respelt(data)
    return who.genotypes(data, SUFFIXES), {marker.name for marker in data.markers}, swapped, TYPED


def _at(data, names):
    return data.take(columns=np.array([marker.name in names for marker in data.markers]))
