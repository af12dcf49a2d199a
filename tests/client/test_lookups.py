"""A few people are looked up in a stored panel as it is, and get the answer that its files would give."""

import warnings
from dataclasses import replace
from functools import cache

import numpy as np
import pytest

import kinmul
from kinmul.client.transport.service import ServiceConnection
from kinmul.protocol import models
from tests.cluster import running
from tests.genotypes.writers import study, write

MARKERS, SHARED = 33_001, 9000
COLUMNS = np.random.default_rng(0).permutation(MARKERS)[:SHARED]
PAIRWISE = {"align": True, "absent": "missing", "missing": "pairwise"}


@cache
def people():
    """The panel's. They take seconds to draw, so collecting this file must not draw them."""
    drawn = study(4200, MARKERS, missing=0.002)
    drawn.markers[32_000:] = [marker._replace(chromosome="X") for marker in drawn.markers[32_000:]]
    return drawn


def newcomers(columns=COLUMNS):
    """Two are in the panel. They have some of its markers, and count the other allele at every fifth."""
    few = replace(study(5, len(columns), seed=1), markers=[people().markers[column] for column in columns])
    few.calls[:2] = people().calls[[7, 4100]][:, columns]
    few.calls[:, ::5] = np.array([2, 1, 0, 3])[few.calls[:, ::5]]
    few.markers[::5] = [m._replace(counted=m.other, other=m.counted) for m in few.markers[::5]]
    return few


@pytest.fixture(scope="module")
def cluster():
    with running(workers=6) as started:
        yield started


@pytest.fixture(scope="module")
def files(tmp_path_factory):
    folder = tmp_path_factory.mktemp("files")
    return write(people(), folder / "panel.bed"), write(newcomers(), folder / "few.vcf")


@pytest.fixture(scope="module")
def client(cluster):
    return cluster.connect(cluster.connect().add_user("bob"))


@pytest.fixture(scope="module")
def panel(cluster, client, files):
    return client.cohort(cluster.connect().upload(files[0], shared=True, missing="pairwise").id)


def story(result):
    return [
        (
            side["alignment"],
            [(s["step"], s["markers"], s["counts"]) for s in side["steps"] if s["step"] != "stored"],
        )
        for side in result.provenance["inputs"]
    ]


@pytest.mark.parametrize("order", [1, -1], ids=["panel first", "panel second"])
def test_kinship_runs_on_the_panel_itself_and_equals_that_of_its_files(client, panel, files, order, tmp_path):
    options = {"min": 0.01, "maf": 0.1, **PAIRWISE}
    expected = kinmul.kinship(*files[::order], client=client, **options)
    for few in (client.upload(files[1], missing="pairwise"), files[1]):
        pairs = kinmul.kinship(*(panel, few)[::order], client=client, **options)
        assert pairs.provenance["inputs"][::order][0]["id"] == panel.id
        assert pairs.to_pandas().equals(expected.to_pandas()) and story(pairs) == story(expected)
        assert f"at {expected.outline.markers:,} markers" in pairs.provenance["methods"]
    assert list(pairs.to_pandas()["DEGREE"]).count("duplicate") == 2
    assert not [each for each in client.cohorts() if each.info.parent == panel.id]
    pairs.save(out := tmp_path / "pairs.kin0")
    assert kinmul.verify(out, *files[::order], **options).pairs == len(pairs.read())
    others = write(replace(newcomers(), calls=newcomers().calls[::-1]), tmp_path / "few.vcf")
    with pytest.raises(kinmul.Refused, match="was not made from"):
        kinmul.verify(out, *(files[0], others)[::order], **options)


@pytest.mark.parametrize("order", [1, -1], ids=["panel first", "panel second"])
def test_a_table_counts_the_alleles_of_its_first_input(client, panel, files, order):
    sides = [people().calls[:, COLUMNS], newcomers().calls][::order]
    sides[1][:, ::5] = np.array([2, 1, 0, 3])[sides[1][:, ::5]]
    a, b = ((side % 3).astype(np.float32) for side in sides)
    table = kinmul.multiply(*(panel, files[1])[::order], client=client, **PAIRWISE)
    assert np.array_equal(table, a @ b.T)
    assert (table.provenance["inputs"][::order][0]["id"] == panel.id) == (order == 1)


def test_a_panels_sample_is_judged_by_its_calls_at_the_markers_that_are_compared(client, files, tmp_path):
    others = replace(people(), calls=people().calls.copy())
    others.calls[6, COLUMNS[50:]] = 3
    stored = client.upload(write(others, tmp_path / "others.bed"), missing="pairwise")
    [poor] = kinmul.kinship(stored, files[1], min=0.0442, client=client, **PAIRWISE).poorly_called()
    assert (poor.cohort, poor.row) == (1, 6) and poor.calls <= 50


def test_missing_calls_are_still_refused_and_markers_left_out_are_not_taken_for_them(client, panel, tmp_path):
    complete = np.flatnonzero((people().calls[[7, 4100], :2000] < 3).all(axis=0))
    path = write(newcomers(complete), tmp_path / "few.vcf")
    with pytest.raises(
        kinmul.Refused, match=f"has {(people().calls[:, complete] == 3).sum():,} missing calls"
    ):
        kinmul.kinship(panel, path, align=True, absent="missing", client=client)
    with warnings.catch_warnings(action="error"):
        assert len(kinmul.kinship(panel, path, min=0.0442, client=client, **PAIRWISE).to_pandas()) >= 2


@pytest.mark.parametrize("order", [1, -1], ids=["panel first", "panel second"])
@pytest.mark.parametrize("unnamed", [False, True], ids=["the same", "one unnamed"])
def test_markers_are_sent_only_if_they_are_not_the_panels(
    client, panel, order, unnamed, tmp_path, monkeypatch
):
    few = replace(study(2, MARKERS, seed=2), markers=list(people().markers))
    first_name = "." if unnamed else few.markers[0].name
    few.markers[0], bodies, call = few.markers[0]._replace(name=first_name), [], ServiceConnection.call

    def record(service, answer, method, path, body=None, **options):
        bodies.append(body)
        return call(service, answer, method, path, body, **options)

    monkeypatch.setattr(ServiceConnection, "call", record)
    sides = panel, write(few, tmp_path / "few.bed")
    table = kinmul.multiply(*sides[::order], client=client, missing="pairwise")
    [sent] = [body.labels.markers for body in bodies if isinstance(body, models.Completion)]
    assert bool(sent.names) == unnamed
    stored = client.cohort(table.provenance["inputs"][::order][1]["id"])
    assert stored.labels() == client.upload(sides[1], missing="pairwise").labels()


def test_a_panel_is_projected_at_the_loadings_markers_alone(client, panel, files):
    """Loadings travel as a small cohort, but one in which every code is a digit."""
    options = {"client": client, "missing": "pairwise"}
    few = {"keep": people().samples[:40], "extract": [marker.name for marker in people().markers[:300]]}
    onto = kinmul.pca(panel, 2, **few, **options)
    stored, read = (kinmul.project(each, onto, align=True, **options) for each in (panel, files[0]))
    assert np.array_equal(stored.scores, read.scores)
