"""One truth gives one answer, or a refusal, whether it comes as files, stored, appended or projected."""

from dataclasses import replace
from pathlib import Path

import numpy as np
import pandas as pd
import pytest

from kinmul import Refused
from kinmul.analyses.steps.standardised import folded
from kinmul.client.export.eigenvec import Loadings, numbers_in
from kinmul.client.verify import preparing
from kinmul.data.cohorts import batches
from kinmul.data.cohorts import source as sources
from kinmul.data.cohorts.merging import merged
from kinmul.data.cohorts.reading import Reading
from kinmul.data.cohorts.sources import open_source
from kinmul.data.labels import Marker
from tests.genotypes.opening import open_inputs
from tests.genotypes.storing import Stored
from tests.genotypes.writers import codes, study, variant_sites, vcf_text, write

SITES = 4000
RANDOM = np.random.default_rng(1)
DIFFICULT = RANDOM.random(SITES) < 0.15  # nobody has a variant there, but a caller often suspects one
FREQUENCIES = np.where(DIFFICULT, 0, RANDOM.uniform(0.01, 0.7, SITES))
MARKERS = [Marker(f"rs{at}", "1", 100 * at + 100, "G", "A") for at in range(SITES)]
NAMES = [marker.name for marker in MARKERS]
ALL = replace(
    study(70, SITES), markers=MARKERS, calls=RANDOM.binomial(2, FREQUENCIES, (70, SITES)).astype("u1")
)
PANEL = ALL.take(slice(30, None))
REF = {"align": True, "absent": "ref"}
BOTH_REF = {"align": True, "absent": "ref,ref"}


@pytest.fixture
def panel(tmp_path):
    return write(PANEL, tmp_path / "panel.bed")


def with_rejected(row):
    listed = (ALL.calls[row] > 0) | (DIFFICULT & (np.random.default_rng(row).random(SITES) < 0.6))
    return ALL.take([row], np.flatnonzero(listed))


def columns_of(source):
    return [marker.position // 100 - 1 for marker in source.labels.markers]


def assert_true(source, rows, columns=None):
    assert np.array_equal(codes(source), ALL.calls[rows][:, columns_of(source)])
    assert columns is None or sorted(columns_of(source)) == list(columns)


def as_files(path, panel, absent=None, **options):
    return open_inputs(path, panel, align=True, absent=absent and f"{absent},missing", **options)[0]


def stored(path, panel, absent=None, **options):
    sides = [(panel, "missing"), (path, absent)]
    cohorts = (Stored(open_source(file, absent=word, missing="pairwise")) for file, word in sides)
    return open_inputs(*cohorts, align=True, **options)[1]


def appended(path, panel, **options):
    options |= {"align": True, "missing": "pairwise"}
    cohort = Stored(open_source(panel, absent="missing"))
    grown = cohort.append(open_source(path, **options), **options)._open("pairwise")
    batch = grown.take_samples(range(len(PANEL.samples), grown.samples))
    return batch.take(np.flatnonzero(codes(batch)[0] != 3))


def projected(path, panel, **options):
    numbers = np.column_stack([folded(FREQUENCIES), np.arange(SITES, dtype="f4")])
    held, source = Loadings("panel", numbers, MARKERS).match(
        open_source(path, align=True, **options), Reading(align=True, **options)
    )
    assert numbers_in(held)[1].ravel().tolist() == columns_of(source)
    return source


ROADS = [as_files, stored, appended, projected]


@pytest.mark.parametrize("road", ROADS)
@pytest.mark.parametrize("seed", range(10))
def test_variant_sites_give_the_whole_genotypes_by_any_road(tmp_path, panel, road, seed):
    random = np.random.default_rng(seed)
    rows = random.permutation(30)[: (1, 1, 2, 3, 12)[seed % 5]].tolist()
    data = variant_sites(ALL.take(rows)) if seed % 5 else with_rejected(*rows)
    path = write(data, tmp_path / f"few{random.choice(['.vcf', '.bcf', '.bed', '.pgen'])}")
    wanted = sorted(random.permutation(SITES)[: SITES if seed % 3 == 0 else 3000])
    names = [NAMES[at] for at in wanted]
    lists = [{}, {"extract": names}, {"exclude": sorted({*NAMES} - {*names})}][seed % 3]
    assert_true(road(path, panel, absent="ref", **lists), rows, wanted)
    with pytest.raises(Refused, match="does not list"):
        road(path, panel, **lists)


@pytest.mark.parametrize("road", ROADS)
@pytest.mark.parametrize("people", [1, 3, 12])
def test_typed_people_get_no_calls_that_they_lack(tmp_path, panel, road, people):
    path = write(ALL.take(slice(people), slice(3000)), tmp_path / "typed.vcf")
    assert_true(road(path, panel, absent="missing"), slice(people), range(3000))


@pytest.mark.parametrize("people", [1, 2, 12])
def test_a_typed_cohort_is_not_filled_beside_the_genome_of_one_of_its_people(tmp_path, people):
    typed = write(ALL.take(slice(people), slice(2500)), tmp_path / "typed.vcf")
    genome = write(variant_sites(ALL.take([0])), tmp_path / "genome.vcf")
    for source, rows in zip(
        open_inputs(typed, genome, align=True, absent="missing,ref"), (slice(people), [0]), strict=True
    ):
        assert_true(source, rows, range(2500))


def test_two_people_with_rejected_candidates_are_both_filled(tmp_path):
    paths = [write(with_rejected(row), tmp_path / f"{row}.vcf") for row in (0, 1)]
    with pytest.raises(Refused, match="does not list"):
        open_inputs(*paths, align=True)
    for row, source in enumerate(open_inputs(*paths, **BOTH_REF)):
        assert_true(source, [row])
        assert codes(source).sum() == ALL.calls[row].sum()


@pytest.mark.parametrize("people", [2, 5])
@pytest.mark.parametrize("other", [ALL.take([20], np.flatnonzero(~DIFFICULT)), variant_sites(ALL.take([20]))])
def test_a_joint_file_with_rejected_candidates_is_filled_beside_one_person(tmp_path, people, other):
    joint = ALL.take(slice(people), np.flatnonzero(ALL.calls[:people].any(axis=0) | DIFFICULT))
    found = open_inputs(write(joint, tmp_path / "joint.vcf"), write(other, tmp_path / "one.vcf"), **BOTH_REF)[
        0
    ]
    assert_true(found, slice(people))
    assert set(found.labels.markers) >= set(other.markers)


@pytest.mark.parametrize("people", [2, 30])
def test_two_merged_genomes_with_rejected_candidates_are_refused_or_filled(tmp_path, people):
    calls = ALL.calls[:people].copy()
    calls[:2][(calls[:2] == 0) & ~DIFFICULT] = 3
    path = write(replace(ALL.take(slice(people)), calls=calls), tmp_path / "merged.vcf")
    with pytest.raises(Refused, match="--absent merged"):
        open_source(path, missing="pairwise")
    assert_true(open_source(path, absent="merged"), slice(people))


@pytest.mark.parametrize("seed", range(8))
def test_two_halves_of_a_cross_count_the_same_alleles(seed):
    random = np.random.default_rng(seed)
    crossings = np.cumsum(random.random((2, 100, 10, 500)) < 1 / 500, axis=3)
    calls = ((random.integers(0, 2, (2, 100, 10, 1)) + crossings) % 2).sum(axis=0).reshape(100, -1)
    cross = pd.DataFrame(calls).add_prefix("snp")
    assert np.array_equal(codes(open_inputs(cross[:50], cross[50:])[1]), calls[50:])


def test_a_frame_of_people_needs_no_positions():
    markers = pd.MultiIndex.from_arrays([np.repeat(range(1, 24), 50), NAMES[:1150]], names=["chrom", "snp"])
    frame = pd.DataFrame(ALL.calls[:, :1150], columns=markers)
    assert open_source(frame, autosomes=True).markers == 1100


@pytest.mark.parametrize("road", ROADS)
def test_keep_does_not_hide_a_joint_file_with_rejected_candidates(tmp_path, panel, road):
    path = write(ALL.take(slice(3), ALL.calls[:3].any(axis=0) | DIFFICULT), tmp_path / "three.vcf")
    assert_true(road(path, panel, absent="ref", remove=["s1", "s2"]), [0], range(SITES))
    with pytest.raises(Refused, match="does not list"):
        road(path, panel, remove=["s1", "s2"])


@pytest.mark.parametrize(("people", "options"), [(2, {}), (12, {"geno": 0.1})])
@pytest.mark.parametrize("absent", [None, "ref", "merged"])
def test_a_small_or_filtered_merged_file_that_was_stored_unasked_is_refused(
    tmp_path, people, options, absent
):
    data = ALL.take(slice(people))
    stated = DIFFICULT & (np.random.default_rng(2).random(data.calls.shape) < 0.6)
    data = replace(data, calls=np.where((data.calls > 0) | stated, data.calls, 3))
    path = write(data.take(columns=(data.calls < 3).any(axis=0)), tmp_path / "merged.vcf")
    source = open_source(path, absent="missing", missing="pairwise", **options)
    unasked = replace(source, steps=tuple(step for step in source.steps if step.step in ("read", "geno")))
    with pytest.raises(Refused, match="upload its files again"):
        open_inputs(Stored(unasked), missing="pairwise", absent=absent)


def test_a_frames_level_of_names_serves_lists_and_alignment(panel):
    levels = pd.MultiIndex.from_tuples(MARKERS, names=["SNP", "CHR", "POS", "COUNTED", "ALT"])
    frame = pd.DataFrame(ALL.calls[:30], columns=levels)
    assert open_source(frame, exclude=NAMES[:100]).markers == SITES - 100
    assert_true(open_inputs(panel, frame.iloc[:, ::-1], align=True)[1], slice(30), range(SITES))


def test_a_merged_file_with_rejected_candidates_is_refused_or_filled(tmp_path):
    written = np.random.default_rng(2).random(ALL.calls.shape) < np.where(DIFFICULT, 0.6, 0.03)
    path = write(replace(ALL, calls=np.where((ALL.calls > 0) | written, ALL.calls, 3)), tmp_path / "all.vcf")
    with pytest.raises(Refused, match="--absent merged"):
        open_source(path, missing="pairwise")
    assert_true(open_source(path, absent="merged"), slice(None))
    unasked = open_source(path, absent="missing", missing="pairwise")
    with pytest.raises(Refused, match="upload its files again"):
        open_inputs(Stored(replace(unasked, steps=unasked.steps[:1])), missing="pairwise")


@pytest.mark.parametrize("absent", [None, "ref"])
def test_calls_that_fail_at_random_stay_missing_however_many(tmp_path, absent):
    calls = np.where(np.random.default_rng(3).random(ALL.calls.shape) < 0.7, 3, ALL.calls)
    path = write(replace(ALL, calls=calls), tmp_path / "poor.vcf")
    assert np.array_equal(codes(open_source(path, missing="pairwise", absent=absent)), calls)


@pytest.mark.parametrize("copies", [2, 10])
def test_poorly_called_relatives_are_not_taken_for_a_merged_file(tmp_path, copies):
    calls = ALL.calls.copy()
    calls[:copies] = np.where(np.random.default_rng(4).random((copies, SITES)) < 0.45, 3, calls[0])
    calls[copies] = 3
    path = write(replace(ALL, calls=calls), tmp_path / "poor.bed")
    assert np.array_equal(codes(open_source(path, missing="pairwise")), calls)


@pytest.mark.parametrize("options", [{"missing": "pairwise"}, {"geno": 0}])
def test_the_last_samples_of_a_bed_are_judged_too(tmp_path, monkeypatch, options):
    monkeypatch.setattr(sources, "chunk_rows", lambda markers: 16)
    calls = ALL.calls.copy()
    calls[-1][calls[-1] == 0] = 3
    path = write(replace(ALL, calls=calls), tmp_path / "merged.bed")
    with pytest.raises(Refused, match="--absent merged"):
        open_inputs(path, **options)
    assert_true(open_source(path, absent="merged"), slice(None))


def test_ref_is_refused_for_an_array_that_lacks_its_zeros():
    with pytest.raises(Refused, match="needs to know the reference allele"):
        open_source(np.where(ALL.calls, ALL.calls, np.nan), absent="ref", missing="pairwise")


@pytest.mark.parametrize("road", ROADS)
@pytest.mark.parametrize("lists", [{}, {"extract": NAMES}])
def test_uncalled_blocks_are_not_filled(tmp_path, panel, road, lists):
    person = variant_sites(ALL.take([0])).relabel(5, name=".", counted="<NON_REF>")
    person.calls[0, 5] = 3
    with pytest.raises(Refused, match="blocks without a call"):
        road(write(person, tmp_path / "one.g.vcf"), panel, absent="ref", **lists)


def test_sites_under_an_uncalled_deletion_are_not_filled(tmp_path, panel):
    person = variant_sites(ALL.take([0])).relabel(0, other="A" * 2001)
    person.calls[0, 0] = 3
    under = range(first := person.markers[0].position // 100, first + 20)
    found = as_files(write(person, tmp_path / "one.vcf"), panel, absent="ref", missing="pairwise")
    assert [at for at in columns_of(found) if at in under] == [at for at in under if ALL.calls[0, at]]


def test_a_cohort_of_one_genome_invents_no_calls_for_those_who_join_it(tmp_path, panel):
    first, second = (write(variant_sites(ALL.take([row])), tmp_path / f"{row}.vcf") for row in (0, 1))
    cohort = Stored(open_source(first, absent="ref"))
    with pytest.raises(Refused, match="variant sites of its first samples"):
        cohort.append(open_source(second, **REF), **REF)
    typed = write(ALL.take(slice(1, 30), np.flatnonzero(ALL.calls[0])), tmp_path / "typed.vcf")
    of_files = batches.grown(open_source(first, **REF), [(typed, Reading(**REF))])
    for grown in cohort.append(open_source(typed)), of_files:
        with pytest.raises(Refused, match="variant sites of its first samples"):
            open_inputs(grown, panel, align=True, absent="ref,missing")


def test_extract_keeps_a_variant_that_only_the_other_cohort_names(tmp_path, panel):
    person = variant_sites(ALL.take([0]))
    person.markers[::3] = [marker._replace(name=".") for marker in person.markers[::3]]
    path = write(person, tmp_path / "exome.vcf")
    for road in ROADS:
        assert_true(road(path, panel, absent="ref", extract=NAMES[:3500]), [0], range(3500))


def test_opposite_homozygotes_stay_although_each_file_names_one_allele(tmp_path):
    paths = []
    for row in 0, 1:
        seen = [("0A", "GA", "0G")[call] for call in ALL.calls[row]]
        markers = [Marker(*marker[:3], *own) for marker, own in zip(MARKERS, seen, strict=True)]
        person = replace(ALL.take([row]), markers=markers, calls=ALL.calls[[row]] % 2)
        paths.append(write(person, tmp_path / f"{row}.bed"))
    a, b = (codes(each).astype(int) for each in open_inputs(*paths, align=True))
    assert ((a - b) ** 2).sum() == ((ALL.calls[0].astype(int) - ALL.calls[1]) ** 2).sum()


@pytest.mark.parametrize("people", [1, 20])
@pytest.mark.parametrize("align", [False, True])
def test_a_frame_that_counts_the_other_allele_is_refused(panel, people, align):
    frame = pd.DataFrame(ALL.calls[:people], columns=NAMES)
    assert np.array_equal(codes(open_inputs(panel, frame, align=align)[1]), frame)
    with pytest.raises(Refused, match="opposite alleles"):
        open_inputs(panel, 2 - frame, align=align)


@pytest.mark.parametrize("people", [1, 30])
@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("counts_minor", [True, False])
def test_a_frame_that_counts_by_frequency_is_refused_beside_a_vcf(tmp_path, people, order, counts_minor):
    data = study(100, SITES)
    turned = (data.calls.mean(axis=0) > 1) == counts_minor
    frame = pd.DataFrame(np.where(turned, 2 - data.calls, data.calls)[:people], columns=NAMES)
    with pytest.raises(Refused, match="opposite alleles"):
        open_inputs(*(write(data.take(slice(30, None)), tmp_path / "a.vcf"), frame)[::order])


@pytest.mark.parametrize("drift", [0.15, 0.4], ids=["continents", "breeds"])
@pytest.mark.parametrize("highest", [0.5, 0.99])
def test_frames_of_distant_ancestries_count_the_same_alleles(drift, highest):
    random = np.random.default_rng(5)
    shared = highest * 50 ** -random.random(50_000)
    own = random.beta(shared * (1 / drift - 1), (1 - shared) * (1 / drift - 1), (2, 1, len(shared)))
    a, b = (pd.DataFrame(each).add_prefix("rs") for each in random.binomial(2, own.repeat(25, axis=1)))
    assert np.array_equal(codes(open_inputs(a, b)[1]), b)


def test_mind_counts_x_before_it_is_left_out(tmp_path):
    data = ALL.take(range(30), slice(100))  # a copy, since it is changed
    data.markers[90:] = [marker._replace(chromosome="X") for marker in data.markers[90:]]
    data.calls[0, 90:], data.calls[1, :5] = 3, 3
    path, copy = (write(data, tmp_path / name) for name in ("a.bed", "b.vcf"))
    options = {"mind": 0.05, "missing": "pairwise", "autosomes_if_known": True}
    for given in path, Stored(open_source(path, missing="pairwise")):
        for other, align in (None, False), (copy, False), (copy, True):
            for source in open_inputs(given, other, align=align, **options):
                assert (source.labels.samples, source.markers) == (data.samples[1:], 90)


def test_extract_takes_another_cohorts_bim(tmp_path, panel):
    write(ALL.take(columns=slice(500)), tmp_path / "other.bed")
    assert open_source(panel, extract=tmp_path / "other.bim").markers == 500


def test_a_record_without_genotypes_is_unusable_and_no_damage(tmp_path):
    records = [(MARKERS[0], "GT", ["0/0", "0/1"]), (MARKERS[1]._replace(chromosome="Y"), "DP", ["0", "0"])]
    (path := tmp_path / "a.vcf").write_text(vcf_text(["a", "b"], records))
    assert open_source(path, drop_unusable=True).markers == open_source(path, autosomes=True).markers == 1
    with pytest.raises(Refused, match=r"neither GT nor DS.*--drop-unusable"):
        open_source(path)


def merge(a, b, **options):
    return Stored(merged(*open_inputs(a, b, **options), Reading()))


@pytest.mark.parametrize("options", [{}, {"not_chr": "2"}])
def test_a_merge_of_genomes_keeps_their_word(tmp_path, options):
    data = ALL.relabel(last := int(np.flatnonzero(ALL.calls[0])[-1]), chromosome="2")
    data = data.take(columns=slice(last + bool(options)))
    genomes = [write(variant_sites(data.take([row])), tmp_path / f"{row}.vcf") for row in (0, 1)]
    panel = write(PANEL.take(columns=slice(last)), tmp_path / "panel.bed")
    sides = open_inputs(merge(*genomes, **BOTH_REF, **options), panel, align=True, absent="missing")
    assert_true(sides[0], [0, 1], range(last))
    assert_true(repeated(sides, genomes[0], panel, genomes[1:]), [0, 1], range(last))


def repeated(sides, a, b, batches=()):
    """What `verify` makes of A's files."""
    record = preparing.Record([side.steps for side in sides], sides[0].markers, tells_pooling=True)
    prepared = preparing.prepare(record, a, b, batches, Reading(), Path("pairs.kin0"))
    return preparing.read(prepared, record, autosomal=False)[1][0]


def test_verify_fills_a_genome_that_has_lost_chromosomes_in_two_commands(tmp_path, panel):
    person = variant_sites(ALL.take([0])).relabel(-2, chromosome="2").relabel(-1, chromosome="3")
    path = write(person, tmp_path / "one.vcf")
    sides = open_inputs(
        Stored(open_source(path, absent="ref", not_chr="3")), panel, align=True, absent="missing", chr="1"
    )
    assert np.array_equal(codes(repeated(sides, path, panel)), codes(sides[0]))


def test_a_merge_invents_no_calls_for_the_batches_of_its_parts(tmp_path, panel):
    first = write(variant_sites(ALL.take([0])), tmp_path / "first.vcf")
    typed, third = (
        write(ALL.take(rows, np.flatnonzero(ALL.calls[0])), tmp_path / f"{rows[0]}.vcf")
        for rows in ([1], [2])
    )
    grown = Stored(open_source(first, absent="ref")).append(open_source(typed))
    with pytest.raises(Refused, match="variant sites of its first samples"):
        open_inputs(merge(grown, third), panel, align=True, absent="ref,missing")
