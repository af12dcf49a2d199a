"""The service refuses what an earlier client gets wrong, and serves other programs that use its library."""

from contextlib import suppress

import pytest

import kinmul
from kinmul import Refused
from kinmul.client.transport import service
from tests.genotypes.writers import study, write
from tests.open_bugs.marker import BugShows, open_bug


@pytest.fixture
def client(cluster):
    with cluster.connect() as connected:
        yield connected


def test_a_client_without_a_version_is_refused_only_where_it_may_be_wrong(client, tmp_path, monkeypatch):
    data = study(30, 200)
    first, second = (
        write(data.take(rows), tmp_path / f"{rows[0]}.bed") for rows in (range(25), range(25, 30))
    )
    chosen = client.upload(first, keep=data.samples[:22])
    monkeypatch.delitem(service._HEADERS, "User-Agent")
    whole = client.upload(first, maf=0.01)
    with pytest.raises(Refused, match="wrong results with --remove; upgrade it"):
        client.upload(first, remove=["s1"])
    with pytest.raises(Refused, match="wrong results with --keep; upgrade it"):
        whole.filter(keep=["s1", "s2"])
    with pytest.raises(Refused, match="wrong results with an append; upgrade it"):
        client.append(whole, second)
    assert chosen.filter(maf=0.2).shape[0] == 22


@open_bug("N1312")
def test_a_client_without_a_version_is_refused_a_training_set(client, tmp_path, monkeypatch):
    data = study(60, 500)
    monkeypatch.delitem(service._HEADERS, "User-Agent")
    cohort = client.upload(write(data, tmp_path / "a.bed"))
    with suppress(Refused):
        kinmul.pca(cohort, client=client, pcs=1, train=data.samples[:55])
        raise BugShows
