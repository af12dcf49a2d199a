"""A result warns if an earlier version filled one of its cohorts by a guess."""

import pytest

from kinmul.client.job import open_held
from kinmul.data.labels import Step
from kinmul.protocol import models

FILLED = {"absent_sites_taken_for_ref": 9}
GUESS, WORD = Step("absent", "ref", 2, 20, FILLED), Step("absent", "ref", 2, 20, {})
ADDED = Step("absent-sites", "panel.bed", 2, 20, FILLED)


@pytest.mark.parametrize("side", [0, 1])
@pytest.mark.parametrize(
    ("steps", "warns"), [([GUESS], True), ([GUESS, WORD], False), ([WORD, ADDED], False), ([], False)]
)
def test_only_a_guess_that_nobody_has_confirmed_gets_a_warning(side, steps, warns):
    inputs = [{"steps": [step._asdict() for step in steps if at == side]} for at in (0, 1)]
    manifest = models.Manifest.model_construct(
        job="j-1",
        reducer="table",
        shape=(2, 2),
        chunk_shape=(2, 2),
        transposed=False,
        provenance={"inputs": inputs},
    )
    warnings = open_held(manifest, {}, None).warnings()  # as a coordinator does for the web page
    assert ["guessed that a cohort of this result is 0/0" in text for text in warnings] == [True] * warns
