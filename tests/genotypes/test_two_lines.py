"""A variant that `bcftools merge` has put on two lines never makes a carrier 0/0."""

import pytest

from kinmul import Refused
from kinmul.client.cohorts.inputs import read_inputs
from kinmul.coordinator.results.preparation import describe
from kinmul.data.cohorts.reading import Reading
from kinmul.data.cohorts.sources import open_source
from tests.genotypes.writers import codes

HEADER = """##fileformat=VCFv4.2
##contig=<ID=1>
##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">
#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT ann bob
""".replace(" ", "\t")
ORDINARY = [f"1 {at} m{at} A G . . . GT 0/1 1/1" for at in range(1, 41)]
LINES = [
    "1 100 both A G,AT . . . GT 1/2 {gap}",
    "1 100 after A AT . . . GT {gap} 0/1",
    "1 200 before C T . . . GT {gap} 0/1",
    "1 200 longer CA TA,C . . . GT 1/2 {gap}",
    "1 300 indels G GA,GAA . . . GT 1/2 {gap}",
    "1 300 other G A . . . GT {gap} 0/1",
]


def vcf(path, lines, gap="./."):
    path.write_text(HEADER + "".join(line.format(gap=gap).replace(" ", "\t") + "\n" for line in lines))
    return path


def names(source):
    return [marker.name for marker in source.labels.markers[len(ORDINARY) :]]


@pytest.mark.parametrize(("word", "gap"), [("merged", "./."), ("ref", "0/0")])
def test_both_lines_are_left_out_and_another_variant_at_such_a_place_is_kept(tmp_path, word, gap):
    source = open_source(vcf(tmp_path / "a.vcf", ORDINARY + LINES, gap), absent=word, drop_unusable=True)
    assert names(source) == ["other"] and codes(source)[:, -1].tolist() == [0, 1]
    assert "2 markers left out that a multi-allelic line also had; 41 markers remained" in describe(
        source.steps
    )


def test_aligning_does_not_fill_such_a_variant_in_again(tmp_path):
    whole = ["1 100 after A AT . . . GT 0/1 0/1", "1 200 before C T . . . GT 0/1 0/1", LINES[-1]]
    paths = vcf(tmp_path / "a.vcf", ORDINARY + LINES), vcf(tmp_path / "b.vcf", ORDINARY + whole, "0/0")
    sides = read_inputs(*paths, Reading(align=True, absent="merged,missing", drop_unusable=True))
    assert [names(side) for side in sides] == [["other"]] * 2


def test_it_is_refused_if_a_list_has_left_out_the_multi_allelic_line(tmp_path):
    path = vcf(tmp_path / "a.vcf", ORDINARY + LINES)
    with pytest.raises(Refused, match=r"after at 1:100 .* also on a multi-allelic line.*--drop-unusable"):
        open_source(path, absent="merged", exclude=["both", "longer", "indels"])


def test_it_is_kept_if_its_gaps_stay_missing(tmp_path):
    path = vcf(tmp_path / "a.vcf", ORDINARY + LINES)
    source = open_source(path, absent="missing", missing="pairwise", drop_unusable=True)
    assert names(source) == ["after", "before", "other"]
