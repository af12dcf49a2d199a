"""N365: no autosome of another species is taken for X, Y or MT, in files or in stored cohorts."""

from dataclasses import replace
from types import SimpleNamespace

import pytest

from kinmul.client.cohorts.deriving import open_stored
from kinmul.client.cohorts.upload import labels_of
from kinmul.coordinator.cohorts import labels
from kinmul.data.cohorts.sources import open_source
from kinmul.data.labels import Marker
from kinmul.errors import Refused
from tests.genotypes.opening import open_inputs
from tests.genotypes.writers import study, vcf_text, write

MB = 1_000_000


def spread(chromosomes):
    """Markers for {chromosome: (their number, the last position)}."""
    return [
        Marker(".", str(name), end * (n + 1) // count, "A", "G")
        for name, (count, end) in chromosomes.items()
        for n in range(count)
    ]


def one_on(*chromosomes):
    return spread(dict.fromkeys(chromosomes, (1, 100)))


def file_of(markers, path, autosomes=None):
    write(replace(study(4, len(markers)), markers=markers), path)
    if autosomes:
        head = path.with_suffix(".pvar") if path.suffix == ".pgen" else path
        head.write_text(head.read_text().replace("#CHROM", f"##chrSet=<autosomePairCt={autosomes}>\n#CHROM"))
    return path


def packed(path):
    source = open_source(path)
    return labels.pack(labels_of(source), source.samples, source.markers)


def stored(path):
    text, size = labels.as_json(packed(path)), open_source(path).markers
    service = SimpleNamespace(call=lambda model, *_, **__: model.model_validate_json(text))
    info = SimpleNamespace(id="c", name="flock", digest="", samples=4, markers=size)
    info.label_digests = packed(path).label_digests
    return open_stored(service, info, "refuse")


def autosomes_of(source):
    return [marker.chromosome for marker in open_source(source, autosomes=True).labels.markers]


@pytest.mark.parametrize("ending", [".pgen", ".vcf"])
@pytest.mark.parametrize("count", [19, 22, 26, 29])
def test_a_declared_species_keeps_all_its_autosomes_and_nothing_else(tmp_path, ending, count):
    markers = one_on(*range(1, count + 3), count + 4)
    path = file_of(markers, tmp_path / f"a{ending}", count)
    assert autosomes_of(path) == autosomes_of(stored(path)) == [str(n + 1) for n in range(count)]
    assert labels.not_autosomal(packed(path)) == 3
    assert labels.not_autosomal(packed(open_source(stored(path), autosomes=True))) == 0


@pytest.mark.parametrize(
    ("chromosomes", "sign"),
    [
        (dict.fromkeys(range(1, 27), (20, 5000)), "20 markers on chromosome 24"),
        ({1: (2, 275 * MB), 26: (1, 44 * MB)}, "26 that reaches 44,000,000"),
        ({22: (30, 40 * MB), 23: (30, 45 * MB)}, "23 that ends at 45,000,000"),
        ({23: (1, 100), 29: (1, 100)}, "a chromosome 29"),
        (dict.fromkeys(range(1, 25), (15, 25 * MB)), "all end by 25,000,000"),
        (dict.fromkeys(range(1, 24), (40, 9 * MB)), "all end by 9,000,000"),
        (dict.fromkeys(range(1, 25), (15, 90)), "15 markers on chromosome 24"),
        ({1: (3, 200 * MB), 22: (3, 62 * MB), 23: (3, 52 * MB)}, "22 that reaches 62,000,000"),
        ({1: (3, 275 * MB), 23: (3, 62 * MB)}, "1 that reaches 275,000,000"),
        (dict.fromkeys([*range(1, 20), 23], (3, 25 * MB)), "19 chromosomes that all end by"),
    ],
)
def test_an_undeclared_species_is_refused_with_what_shows_it(tmp_path, chromosomes, sign):
    path = file_of(spread(chromosomes), tmp_path / "a.bed")
    for choose, given in (
        (autosomes_of, path),
        (autosomes_of, stored(path)),
        (labels.not_autosomal, packed(path)),
    ):
        with pytest.raises(Refused, match=f"{sign}.*--chr-set"):
            choose(given)


def test_an_array_of_people_in_plinks_numbers_needs_no_declaration(tmp_path):
    array = {22: (90, 51 * MB), 23: (270, 155 * MB), 24: (60, 28 * MB), 25: (9, 155 * MB), 26: (45, 16_500)}
    path = file_of(spread(array), tmp_path / "a.bed")
    assert set(autosomes_of(path)) == {"22", "25"}
    assert labels.not_autosomal(packed(path)) == 270 + 60 + 45


def test_dosages_of_undeclared_sheep_are_not_dropped_as_haploid(tmp_path):
    records = [(marker, "DS", list("0121")) for marker in spread({1: (9, MB), 26: (1, MB)})]
    (path := tmp_path / "a.vcf").write_text(vcf_text(list("abcd"), records))
    with pytest.raises(Refused, match="declares no species"):
        open_source(path, drop_unusable=True)


def test_a_sheeps_23_is_neither_a_copy_nor_a_match_of_x(tmp_path):
    assert open_source(file_of(one_on(23, "X"), tmp_path / "both.vcf", 26)).markers == 2
    assert (
        open_source([file_of(one_on(each), tmp_path / f"{each}.vcf", 26) for each in (23, "X")]).markers == 2
    )
    a, b, c = (file_of(one_on(*range(1, 20), each), tmp_path / f"{each}.pgen", 26) for each in (23, "X", 27))
    assert [open_inputs(each, b, align=True)[0].markers for each in (a, c)] == [19, 20]
    with pytest.raises(Refused, match="differ at 1 "):
        open_inputs(a, b)
    assert "differ at 1 " in labels.differences(packed(a), packed(b))


def test_one_declaration_holds_for_all_files_and_two_must_agree(tmp_path):
    plain, sheep, cattle = (
        file_of(one_on(chromosome), tmp_path / f"{chromosome}.vcf", count)
        for chromosome, count in ((23, None), (24, 26), (25, 29))
    )
    assert autosomes_of([plain, sheep]) == ["23", "24"]
    with pytest.raises(Refused, match="declares 29 autosomes, and the files before it 26"):
        open_source([sheep, cattle])


@pytest.mark.parametrize("is_stored", [False, True])
def test_chr_set_declares_the_species_of_a_bed_and_not_chr_leaves_chromosomes_out(tmp_path, is_stored):
    path = file_of(one_on(*map(str, range(1, 32))), tmp_path / "herd.bed")
    source = open_source(stored(path) if is_stored else path, chr_set=29, not_chr="2-28,X")
    assert [marker.chromosome for marker in source.labels.markers] == ["1", "29", "31"]
    assert [marker.chromosome for marker in open_source(source, autosomes=True).labels.markers] == ["1", "29"]
    for options, cause in ({"chr_set": 0}, "number of autosomes"), ({"not_chr": "Q"}, "--not-chr lists 'Q'"):
        with pytest.raises(Refused, match=cause):
            open_source(path, **options)
