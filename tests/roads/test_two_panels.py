"""By every road, two panels without a common marker get a matrix that says so, and no components."""

from dataclasses import replace

import pytest

import kinmul
from tests.roads import truth
from tests.roads.test_random_roads import client  # noqa: F401 (a fixture)
from tests.roads.traveller import Given, Traveller

PAIRWISE, FORMATS = {"missing": "pairwise"}, (".bed", ".pgen")


@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize("way", ["files", "appended", "a view"])
def test_two_panels_have_undefined_entries_and_no_components(cluster, client, tmp_path, way):  # noqa: F811
    who, data = Traveller(len(way), cluster, client, tmp_path), truth.everybody()
    who.in_python, data, filters = True, replace(data, calls=data.calls.copy()), {}
    data.calls[:10, ::2] = data.calls[-20:, 1::2] = 3
    if way == "files":
        given = Given(source := who.genotypes(data, FORMATS), [source])
    else:
        first, batch = (who.genotypes(data.take(rows), FORMATS) for rows in (slice(130), slice(130, None)))
        given = who.append(who.upload(first, **PAIRWISE), batch, **PAIRWISE)
    if way == "a view":
        given = who.view(given, **(filters := {"remove": data.samples[:5]}))

    with pytest.raises(kinmul.JobFailed, match="shares no called marker"):
        kinmul.pca(given.cohort, 1, client, **PAIRWISE)
    matrix = kinmul.grm(given.cohort, client, sparse=who.picks(None, 0.1), **PAIRWISE)
    said = f"have no relationship: {20 * (5 if filters else 10)}."
    assert said in matrix.warnings()[0]
    matrix.save(prefix := who.path())
    saved = f"{prefix}.grm.{'bin' if matrix.outline.minimum is None else 'sp'}"
    verified = kinmul.verify(saved, given.parts[0], batches=given.parts[1:], **PAIRWISE | filters)
    assert said in " ".join(verified.caveats)
