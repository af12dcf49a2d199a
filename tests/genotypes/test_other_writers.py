"""Inputs as Picard, sgkit, bio2zarr and `plink2 --make-bpgen` leave them."""

import gzip
from types import SimpleNamespace

import cyvcf2
import numpy as np
import pytest
import xarray as xr

from kinmul import Client, Refused
from kinmul.coordinator.cohorts import labels
from kinmul.data.cohorts.sources import open_source
from tests.genotypes.opening import open_inputs
from tests.genotypes.storing import Stored
from tests.genotypes.writers import codes, study, vcf_text, write

DATA = study(6, 20)


def test_a_haploid_call_in_bcf_2_1_is_homozygous(tmp_path, either):
    (text := tmp_path / "a.vcf").write_text(
        vcf_text("abcd", [(DATA.markers[0], "GT", ["0", "1", "0/1", "0/."])])
    )
    reader, path = cyvcf2.VCF(str(text)), tmp_path / "a.bcf"
    writer = cyvcf2.Writer(str(path), reader, mode="wb")
    writer.write_record(next(reader))
    writer.close()
    data = gzip.decompress(path.read_bytes())
    assert data[-8:].count(b"\x81") == 2
    path.write_bytes(b"BCF\x02\x01" + data[5:-8] + data[-8:].replace(b"\x81", b"\x80"))
    assert codes(open_source(path, missing="pairwise")).ravel().tolist() == [0, 2, 1, 3]


def test_autosomes_are_not_chosen_from_contigs_without_names():
    along = {"variant_contig": ("variant", [0] * 19 + [1]), "variant_position": ("variant", range(1, 21))}
    array = xr.DataArray(DATA.calls, along, ("sample", "variant"))
    stored = Stored(open_source(array))
    for given in array, stored:
        with pytest.raises(Refused, match="only numbers its contigs"):
            open_inputs(given, autosomes_if_known=True)
    with pytest.raises(Refused, match="only numbers its contigs"):
        labels.not_autosomal(stored.packed)


@pytest.mark.parametrize("other", [DATA.take(slice(None, None, -1)), DATA.relabel(3, name="other")])
def test_a_pgen_with_two_sets_of_lists_that_differ_is_refused(tmp_path, other):
    path = write(DATA, tmp_path / "a.pgen")
    write(DATA, tmp_path / "a.bed").unlink()
    assert open_source(path).labels.samples == DATA.samples
    bed = write(other, tmp_path / "a.bed")
    assert open_source(path).labels.samples == DATA.samples
    bed.unlink()
    with pytest.raises(Refused, match="remove the one that is out of date"):
        open_source(path)


def test_a_negative_position_excludes_a_marker_of_vcf_zarr(tmp_path):
    source = open_source(write(DATA.relabel(0, position=-5), tmp_path / "a.vcz"))
    assert np.array_equal(codes(source), DATA.calls[:, 1:])


@pytest.mark.parametrize(
    ("method", "options"), [("submit", {}), ("kinship", {}), ("above", {"threshold": 9})]
)
def test_a_bare_array_beside_a_labelled_cohort_is_warned_of_when_both_are_stored(method, options):
    client = Client.__new__(Client)
    client.cohort = lambda name: SimpleNamespace(
        info=SimpleNamespace(has_marker_labels=name == "york", names_alleles=False)
    )
    client.submit_request = lambda request, _: request
    with pytest.warns(UserWarning, match="paired by position"):
        assert getattr(client, method)("york", "bare", **options).b == "bare"
