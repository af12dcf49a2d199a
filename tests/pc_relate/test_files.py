"""The files of PC-Relate and PCA, without a cluster."""

import pytest

from kinmul import Refused
from kinmul.client.export.destinations import check_text


@pytest.mark.parametrize(
    "ending", ["grm.mtx", "grm.mtx.sampleIDs.txt", "grm.pcs", "kin0.pcs", "eigenvec", "eigenval", "loadings"]
)
def test_no_list_replaces_a_part_of_another_result(tmp_path, ending):
    check_text(path := tmp_path / f"a.{ending}")
    path.write_text("1\n")
    with pytest.raises(Refused, match="belongs to another result"):
        check_text(path)
