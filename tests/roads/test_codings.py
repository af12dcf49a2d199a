"""A stored cohort remembers how its calls were coded: as -1, 0 and 1, or as those of a haploid species."""

from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

import kinmul
from tests.roads import truth
from tests.roads.traveller import Traveller

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


@pytest.fixture(scope="module")
def client(cluster):
    with cluster.connect() as connected:
        yield connected


@pytest.mark.parametrize("form", ["frame", "DataArray"])
def test_a_backcross_without_minus_one_is_not_misread_beside_centred_lines(cluster, client, tmp_path, form):
    who, data = Traveller(0, cluster, client, tmp_path), truth.everybody()
    who.in_python = True
    lines, offspring = data.take(slice(100)), data.take(slice(100, 110))
    offspring = replace(offspring, calls=offspring.calls.clip(1))
    first, batch = (who.genotypes(each, [form]) - 1 for each in (lines, offspring))
    stored = client.upload(first, minus_one="genotype")
    for ask in (lambda: client.append(stored, batch), lambda: kinmul.multiply(stored, batch, client=client)):
        with pytest.raises(kinmul.Refused, match="has only 0 and 1"):
            ask()
    grown = client.append(stored, batch, minus_one="genotype")
    table = kinmul.multiply(grown, batch, client=client, minus_one="genotype")
    assert_array_equal(table[:], truth.products(np.vstack([lines.calls, offspring.calls]), offspring.calls))


@pytest.mark.parametrize("seed", range(3))
def test_a_haploid_cohort_has_half_the_matrix_by_every_road(cluster, client, tmp_path, seed):
    who, data = Traveller(seed, cluster, client, tmp_path), truth.everybody()
    data = data.take(columns=truth.is_autosomal(data))
    data = replace(data, calls=2 * data.calls.clip(max=1))
    first = Path(who.genotypes(data.take(slice(100)), [".vcf"]))
    first.write_text(first.read_text().replace("#CHROM", "##chrSet=<haploidAutosomeCt=14>\n#CHROM"))
    batch = who.genotypes(who.respelt(data.take(slice(100, None)))[0])
    given = who.append(who.upload(first), batch, align=True)
    filters = who.filters([data], ("keep", "remove", "extract", "exclude")) | {"maf": 0.05011}
    options, method = who.options(filters), who.picks("gcta", "plink2", "vanraden")
    out = who.run("grm", "", [who.view(given, **options)], method=method)
    [kept] = truth.filtered([data], filters, autosomes=True)
    half = truth.grm(kept.calls, method) / 2
    assert_allclose(np.fromfile(f"{out}.grm.bin", "<f4"), half[np.tril_indices(len(half))], atol=1e-6)
    kinmul.verify(f"{out}.grm.bin", first, batches=[batch], align=True, **options)
