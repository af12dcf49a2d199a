"""Lists as a spreadsheet or R saves them give the clean result, or the cause of a refusal."""

import pytest

from kinmul.client.export.eigenvec import read_loadings
from kinmul.client.export.pcs import GivenComponents
from kinmul.data.cohorts.sources import open_source
from kinmul.errors import Refused
from tests.genotypes.writers import study, write

DATA = study(12, 30)


def opened(folder, option, text):
    (folder / "list").write_text(text)
    return open_source(write(DATA, folder / "a.bed"), missing="pairwise", **{option: folder / "list"})


@pytest.mark.parametrize("line", ["x,{}", "x;{}", '"{}"', '"1" "x" "{}"'])
@pytest.mark.parametrize("option", ["keep", "remove", "exclude"])
def test_a_list_that_only_its_form_keeps_from_matching_is_refused(tmp_path, option, line):
    name = DATA.markers[3].name if option == "exclude" else DATA.samples[3]
    with pytest.raises(Refused, match=f"--{option} does not find {name} in the line .* without quotes"):
        opened(tmp_path, option, line.format(name))


@pytest.mark.parametrize("option", ["remove", "exclude"])
def test_a_list_of_another_cohort_is_still_taken(tmp_path, option):
    source = opened(tmp_path, option, "Smith,Ann\nrs1000;rs1001\n")
    assert (source.samples, source.markers) == (12, 30)


def test_a_list_whose_heading_has_the_iid_first_is_refused(tmp_path):
    with pytest.raises(Refused, match="exchange the two columns"):
        opened(tmp_path, "remove", "IID\tFID\ns3\tx\n")


def test_components_may_have_quotes_and_padding(tmp_path):
    (path := tmp_path / "pcs").write_text('"FID"\t"IID"\t PC1 \n"x"\t"ann"\t"0.5"\n')
    assert GivenComponents.read(str(path)).of_cohort(1, ["ann"], ["x"]).tolist() == [[0.5]]


def test_loadings_without_a_column_name_it(tmp_path):
    (tmp_path / "a.loadings").write_text("#CHROM\tPOS\tID\tA1\tFREQ\tPC1\n1\t5\trs1\tA\t0.5\t0.1\n")
    with pytest.raises(Refused, match="has no column OTHER"):
        read_loadings(tmp_path / "a")
