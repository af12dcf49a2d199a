"""The service compares the counted alleles of stored cohorts, so that the page and HTTP get that too."""

import pandas as pd
import pytest

from kinmul import Refused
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
