"""The service compares the counted alleles of stored cohorts, so that the page and HTTP get that too."""

from dataclasses import replace

import pandas as pd
import pytest

from kinmul import Refused
from kinmul.ledger.connect import short_connection
from tests.genotypes.writers import study, write


def test_a_stored_frame_that_counts_the_other_allele_is_refused_at_submission(cluster, tmp_path):
    data = study(100, 2000)
    frame = pd.DataFrame(data.calls, data.samples, [marker.name for marker in data.markers])
    with cluster.connect() as client:
        same, opposite = client.upload(frame[59:]), client.upload(2 - frame[59:])
        for first in map(client.upload, (write(data.take(slice(60)), tmp_path / "a.vcf"), frame[:60])):
            with pytest.raises(Refused, match="count opposite alleles"):
                client.kinship(first, opposite, min=0.4)
            assert len(client.kinship(first, same, min=0.4).result().to_pandas()) == 1


@pytest.mark.parametrize("road", ["filter", "merge"])
def test_what_is_made_from_such_a_frame_is_refused_too(cluster, tmp_path, road):
    """N2951."""
    data = study(110, 2000)
    frame = pd.DataFrame(2 - data.calls, data.samples, [marker.name for marker in data.markers])
    with cluster.connect() as client:
        panel = client.upload(write(data.take(slice(60)), tmp_path / "a.vcf"))
        opposite = client.upload(frame[59:100], "frame")
        if road == "filter":
            made = opposite.filter("clean", mind=0.1)
        else:
            more = replace(data, calls=2 - data.calls).take(slice(100, None))
            made = client.merge(opposite, write(more, tmp_path / "more.vcf"), "both")
        assert made.info.source and not made.info.names_alleles
        with pytest.raises(Refused, match="count opposite alleles"):
            client.kinship(panel, made, min=0.4)


def test_that_a_cohort_names_its_alleles_is_stored_and_is_read_once_from_an_earlier_versions(
    cluster, tmp_path
):
    data = study(60, 500, seed=3)
    with cluster.connect() as client, short_connection(cluster.config) as ledger:
        first = client.upload(write(data.take(slice(40)), tmp_path / "a.vcf"))
        made = (
            first.filter(keep=["s1", "s2"]),
            client.append(first, write(data.take(slice(40, None)), tmp_path / "b.vcf")),
        )
        assert all(each.info.names_alleles for each in (first, *made))
        ledger.execute("UPDATE cohorts SET names_alleles = false")
        client.kinship(*made, min=0.4).wait()
        assert all(client.cohort(each.id).info.names_alleles for each in made)
